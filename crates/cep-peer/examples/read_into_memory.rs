//! Reads the first bytes of a file with one call of [`Client::read`], for `bench/datapath`.
//!
//! Usage: `read_into_memory CONFIG NAME@VERSION FILE BYTE_COUNT [LOCAL_COPY]`. With `LOCAL_COPY`, it
//! compares the result with that file.

use std::error::Error;
use std::io::Read as _;

use cep_peer::{Client, Config, Read};

const COMPARED_BYTES: usize = 1 << 20;

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [config, version, file, byte_count, local_copies @ ..] = &arguments[..] else {
        return Err(
            "usage: read_into_memory CONFIG NAME@VERSION FILE BYTE_COUNT [LOCAL_COPY]".into(),
        );
    };
    let (client, byte_count) = (Client::new(Config::load(config)?)?, byte_count.parse()?);
    let read = Read::range(file, 0..byte_count);
    let bytes = client.read(&version.parse()?, read).await?;
    assert_eq!(bytes.len() as u64, byte_count);
    for path in local_copies {
        let (mut local_copy, mut expected) = (std::fs::File::open(path)?, vec![0; COMPARED_BYTES]);
        for chunk in bytes.chunks(COMPARED_BYTES) {
            local_copy.read_exact(&mut expected[..chunk.len()])?;
            assert!(chunk == &expected[..chunk.len()], "{path} differs");
        }
    }
    Ok(())
}
