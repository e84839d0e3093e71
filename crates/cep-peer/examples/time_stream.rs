//! Prints the seconds that a download and a stream of a version with one file take.
//!
//! Usage: `time_stream CONFIG NAME@VERSION LOCAL_COPY OUTPUT`. The download goes to `OUTPUT`, and
//! the stream is compared with `LOCAL_COPY`.

use std::error::Error;
use std::time::Instant;

use cep_peer::{Client, Config, Destination, Query, StreamOptions};
use futures_util::TryStreamExt;

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [config, version, local_copy, output] = &arguments[..] else {
        return Err("usage: time_stream CONFIG NAME@VERSION LOCAL_COPY OUTPUT".into());
    };
    let (client, content) = (
        Client::new(Config::load(config)?)?,
        std::fs::read(local_copy)?,
    );
    let query = Query {
        version: version.parse()?,
        paths: Vec::new(),
        patterns: Vec::new(),
    };
    let destination = Destination::Path {
        path: output.into(),
        overwrite: false,
        allow_partial: false,
        has_index: false,
        update: false,
    };
    let start = Instant::now();
    client.download(query.clone(), destination).await?;
    println!("{}", start.elapsed().as_secs_f64());

    let (start, mut expected) = (Instant::now(), content.as_slice());
    let mut stream = client.stream(query, StreamOptions::default());
    while let Some(block) = stream.try_next().await? {
        let rest = expected.strip_prefix(&block[..]);
        expected = rest.ok_or("the stream differs from LOCAL_COPY")?;
    }
    assert!(expected.is_empty(), "the stream is shorter than LOCAL_COPY");
    println!("{}", start.elapsed().as_secs_f64());
    Ok(())
}
