//! The consumer of an ordered stream, which compares each byte with the generated content.

use std::io::{self, BufReader, Read};

use serde::{Deserialize, Serialize};

use super::dataset::{generate_content, split_into_chunks};
use super::ranges::Ranges;

/// The parameters of a stream and of its consumer.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct StreamOptions {
    pub window_bytes: u64,
    /// The client also selects `[0, skip_bytes)`, which precedes the request, and skips it.
    pub skip_bytes: u64,
    /// The consumer blocks once for `blocked_s`, when it has read `blocked_offset` bytes.
    pub blocked_offset: u64,
    pub blocked_s: f64,
}

/// What a consumer has read until the end of file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StreamOutput {
    pub byte_count: u64,
    /// The first dataset offset whose byte differs.
    pub wrong_offset: Option<u64>,
}

/// Compares `stream` with the `requested` bytes of the content with `seed`. Calls `before_read`
/// with the number of bytes read so far.
pub fn consume_stream(
    stream: impl Read,
    seed: u64,
    requested: &Ranges,
    mut before_read: impl FnMut(u64),
) -> io::Result<StreamOutput> {
    let (mut stream, mut output) = (BufReader::new(stream), StreamOutput::default());
    for chunk in split_into_chunks(requested) {
        before_read(output.byte_count);
        let (expected, mut actual) = (generate_content(seed, &chunk), Vec::new());
        stream
            .by_ref()
            .take(expected.len() as u64)
            .read_to_end(&mut actual)?;
        output.byte_count += actual.len() as u64;
        if let Some(index) = actual
            .iter()
            .zip(&expected)
            .position(|(left, right)| left != right)
        {
            output
                .wrong_offset
                .get_or_insert(chunk.start + index as u64);
        }
        if actual.len() < expected.len() {
            break;
        }
    }
    output.byte_count += io::copy(&mut stream, &mut io::sink())?;
    Ok(output)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn consumer_counts_every_byte_and_finds_a_gap() {
        let requested = Ranges::from([5..20, 100..110]);
        let content = [5..20, 100..112]
            .map(|range| generate_content(7, &range))
            .concat();
        let consume_bytes = |bytes: &[u8]| {
            let output = consume_stream(bytes, 7, &requested, |_| {}).unwrap();
            (output.byte_count, output.wrong_offset)
        };
        assert_eq!(consume_bytes(&content[..17]), (17, None));
        assert_eq!(consume_bytes(&content), (27, None));
        assert_eq!(
            consume_bytes(&[&content[..17], &content[18..25]].concat()),
            (24, Some(102))
        );
    }
}
