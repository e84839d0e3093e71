//! Limits, cancel safety and seeded fuzzing of the frame codec.

use std::{pin::pin, task::Poll};

use cep_transport::{Error, FrameReader, FrameWriter};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::io::AsyncWriteExt;

const MAX_FRAME_BYTES: usize = 4096;

type Message = (u64, String, Vec<u32>);
type Frame = (Message, Vec<u8>);

fn generate_frames(random: &mut StdRng) -> Vec<Frame> {
    let generate_frame = |random: &mut StdRng| {
        let numbers = (0..random.random_range(0..20))
            .map(|_| random.random())
            .collect();
        let payload = (0..random.random_range(0..300))
            .map(|_| random.random())
            .collect();
        let text = "é".repeat(random.random_range(0..9));
        ((random.random(), text, numbers), payload)
    };
    (0..8).map(|_| generate_frame(random)).collect()
}

async fn encode_frames(frames: &[Frame]) -> Vec<u8> {
    let mut writer = FrameWriter::new(Vec::new(), MAX_FRAME_BYTES);
    for (message, payload) in frames {
        writer
            .queue_with_payload(message, payload.to_vec().into())
            .unwrap();
        writer.flush().await.unwrap();
    }
    writer.get_ref().clone()
}

/// Returns the frames before the first error, and that error.
async fn decode_frames(bytes: &[u8]) -> (Vec<Frame>, Error) {
    let (mut reader, mut frames) = (FrameReader::new(bytes, MAX_FRAME_BYTES), Vec::new());
    loop {
        match reader.read_with_payload().await {
            Ok((message, payload)) => frames.push((message, payload.to_vec())),
            Err(error) => return (frames, error),
        }
    }
}

/// Polls `future` once and drops it.
async fn poll_and_cancel<T>(future: impl Future<Output = T>) -> Poll<T> {
    let mut future = pin!(tokio::task::unconstrained(future));
    std::future::poll_fn(|context| Poll::Ready(future.as_mut().poll(context))).await
}

#[tokio::test]
async fn cancelled_reads_and_flushes_lose_nothing() {
    for seed in 0..50 {
        let mut random = StdRng::seed_from_u64(seed);
        let frames = generate_frames(&mut random);
        let (outbound, inbound) = tokio::io::duplex(random.random_range(1..40));
        let mut writer = FrameWriter::new(outbound, MAX_FRAME_BYTES);
        let mut reader = FrameReader::new(inbound, MAX_FRAME_BYTES);
        let (mut unsent, mut received) = (frames.iter(), Vec::<Frame>::new());
        while received.len() < frames.len() {
            if let Some((message, payload)) = unsent.next() {
                writer.queue(&(message, payload)).unwrap();
            }
            let _ = poll_and_cancel(writer.flush()).await;
            if let Poll::Ready(result) = poll_and_cancel(reader.read()).await {
                received.push(result.unwrap());
            }
        }
        assert_eq!(received, frames, "seed {seed}");
    }
}

#[tokio::test]
async fn a_truncated_stream_yields_only_complete_frames() {
    let frames = generate_frames(&mut StdRng::seed_from_u64(1));
    let bytes = encode_frames(&frames).await;
    for length in 0..bytes.len() {
        let (decoded, error) = decode_frames(&bytes[..length]).await;
        assert!(decoded.len() < frames.len() && frames.starts_with(&decoded));
        assert!(matches!(error, Error::Closed), "length {length}: {error}");
    }
}

#[tokio::test]
async fn mutated_streams_never_panic_or_affect_earlier_frames() {
    for seed in 0..5000 {
        let mut random = StdRng::seed_from_u64(seed);
        let frames = generate_frames(&mut random);
        let intact_count = random.random_range(0..frames.len());
        let intact_length = encode_frames(&frames[..intact_count]).await.len();
        let mut bytes = encode_frames(&frames).await;
        for _ in 0..random.random_range(1..8) {
            let offset = random.random_range(intact_length..bytes.len().min(intact_length + 64));
            bytes[offset] = random.random();
        }
        let (decoded, _) = decode_frames(&bytes).await;
        assert!(decoded.starts_with(&frames[..intact_count]), "seed {seed}");
    }
}

#[tokio::test]
async fn an_oversized_header_is_refused_before_its_body_arrives() {
    let (mut outbound, inbound) = tokio::io::duplex(64);
    outbound.write_all(&[0xff; 8]).await.unwrap();
    let result = FrameReader::new(inbound, MAX_FRAME_BYTES)
        .read::<u8>()
        .await;
    assert!(matches!(
        result,
        Err(Error::FrameTooLarge {
            limit: MAX_FRAME_BYTES,
            ..
        })
    ));
}

#[tokio::test]
async fn an_oversized_frame_leaves_the_writer_usable() {
    let mut writer = FrameWriter::new(Vec::new(), 10);
    let result = writer.queue_with_payload(&1u8, vec![0; 10].into());
    assert!(matches!(
        result,
        Err(Error::FrameTooLarge {
            length: 11,
            limit: 10
        })
    ));
    writer.queue_with_payload(&2u8, vec![0; 9].into()).unwrap();
    writer.flush().await.unwrap();
    let result = FrameReader::new(&writer.get_ref()[..], 10)
        .read::<u8>()
        .await;
    assert!(matches!(
        result,
        Err(Error::UnexpectedPayload { length: 9 })
    ));
}
