//! Frames: one encoded message, optionally followed by a raw payload.
//!
//! Layout: message length and payload length as little-endian `u32`, the message, the payload.
//! The frame limit applies to the sum of both lengths. An idle half holds no large buffer.

use std::collections::VecDeque;
use std::io::IoSlice;
use std::pin::pin;
use std::task::{Context, Poll};

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::{Error, SharedStream};

const HEADER_BYTES: usize = 8;
/// A reader allocates at most this many bytes for a frame before they have arrived.
const MAX_INITIAL_ALLOCATION_BYTES: usize = 8 << 20;
/// A writer frees a buffer larger than this once it is empty.
const MAX_IDLE_BUFFER_BYTES: usize = 1024;

/// The reading half of a connection. Its methods are cancel-safe.
pub struct FrameReader<S = SharedStream> {
    stream: S,
    max_frame_bytes: usize,
    header: [u8; HEADER_BYTES],
    header_length: usize,
    body: Vec<u8>,
}

impl<S: AsyncRead + Unpin> FrameReader<S> {
    /// Creates a reader that rejects frames longer than `max_frame_bytes`.
    pub fn new(stream: S, max_frame_bytes: usize) -> Self {
        Self {
            stream,
            max_frame_bytes,
            header: [0; HEADER_BYTES],
            header_length: 0,
            body: Vec::new(),
        }
    }

    /// Changes the frame limit.
    pub fn set_max_frame_bytes(&mut self, max_frame_bytes: usize) {
        self.max_frame_bytes = max_frame_bytes;
    }

    /// Returns how many bytes of an incomplete frame have arrived.
    pub fn get_partial_frame_bytes(&self) -> usize {
        self.header_length + self.body.len()
    }

    /// Reads a frame without payload. The end of the stream is [`Error::Closed`].
    pub async fn read<T: DeserializeOwned>(&mut self) -> Result<T, Error> {
        let (message, payload) = self.read_with_payload().await?;
        match payload.len() {
            0 => Ok(message),
            length => Err(Error::UnexpectedPayload { length }),
        }
    }

    /// Reads a frame and returns its message and its payload, which may be empty.
    pub async fn read_with_payload<T: DeserializeOwned>(&mut self) -> Result<(T, Bytes), Error> {
        let (message_length, payload_length) = self.read_header().await?;
        let length = check_frame_length(message_length, payload_length, self.max_frame_bytes)?;
        self.read_body(length).await?;
        self.header_length = 0;
        let mut body = Bytes::from(std::mem::take(&mut self.body));
        let message = cep_messages::decode(&body[..message_length])?;
        body.advance(message_length);
        Ok((message, body))
    }

    async fn read_header(&mut self) -> Result<(usize, usize), Error> {
        loop {
            if let Some(lengths) = self.get_lengths() {
                return Ok(lengths);
            }
            let unfilled = &mut self.header[self.header_length..];
            match self.stream.read(unfilled).await? {
                0 => return Err(Error::Closed),
                byte_count => self.header_length += byte_count,
            }
        }
    }

    /// Returns the lengths of the message and the payload, once the header has arrived.
    fn get_lengths(&self) -> Option<(usize, usize)> {
        let mut header = &self.header[..];
        (self.header_length == HEADER_BYTES)
            .then(|| (header.get_u32_le() as usize, header.get_u32_le() as usize))
    }

    async fn read_body(&mut self, length: usize) -> Result<(), Error> {
        while self.body.len() < length {
            let missing_length = length - self.body.len();
            if self.body.len() == self.body.capacity() {
                let growth = self.body.len().max(MAX_INITIAL_ALLOCATION_BYTES);
                self.body.reserve_exact(missing_length.min(growth));
            }
            let mut unfilled = (&mut self.body).limit(missing_length);
            if self.stream.read_buf(&mut unfilled).await? == 0 {
                return Err(Error::Closed);
            }
        }
        Ok(())
    }
}

impl FrameReader {
    /// Polls [`FrameReader::read_with_payload`], and lets the kernel collect the rest of a partial
    /// frame before it wakes the task. A reader that uses this once must use nothing else.
    pub fn poll_batched<T: DeserializeOwned>(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<(T, Bytes), Error>> {
        let frame = pin!(self.read_with_payload()).poll(context);
        if frame.is_pending() {
            let (message_length, payload_length) = self.get_lengths().unwrap_or_default();
            self.stream
                .expect_bytes(message_length + payload_length - self.body.len())?;
        }
        frame
    }
}

/// The writing half of a connection. Queued frames are sent by [`FrameWriter::flush`].
pub struct FrameWriter<S = SharedStream> {
    stream: S,
    max_frame_bytes: usize,
    buffer: Vec<u8>,
    /// What precedes `buffer`: each queued payload, with the frames and the message before it.
    chunks: VecDeque<Bytes>,
}

impl<S: AsyncWrite + Unpin> FrameWriter<S> {
    /// Creates a writer that rejects frames longer than `max_frame_bytes`.
    pub fn new(stream: S, max_frame_bytes: usize) -> Self {
        Self {
            stream,
            max_frame_bytes,
            buffer: Vec::new(),
            chunks: VecDeque::new(),
        }
    }

    /// Returns the underlying stream.
    pub fn get_ref(&self) -> &S {
        &self.stream
    }

    /// Changes the frame limit.
    pub fn set_max_frame_bytes(&mut self, max_frame_bytes: usize) {
        self.max_frame_bytes = max_frame_bytes;
    }

    /// Returns the number of queued bytes. The caller bounds it by flushing.
    pub fn get_queued_bytes(&self) -> usize {
        self.buffer.len() + self.chunks.iter().map(Bytes::len).sum::<usize>()
    }

    /// Queues a frame without payload. After an error the writer is unchanged and still usable.
    pub fn queue<T: Serialize>(&mut self, message: &T) -> Result<(), Error> {
        self.queue_message(message, 0)
    }

    /// Queues a frame without copying `payload`. After an error the writer is unchanged.
    pub fn queue_with_payload<T: Serialize>(
        &mut self,
        message: &T,
        payload: Bytes,
    ) -> Result<(), Error> {
        self.queue_message(message, payload.len())?;
        if !payload.is_empty() {
            self.chunks.push_back(Bytes::copy_from_slice(&self.buffer));
            self.chunks.push_back(payload);
            self.buffer.clear();
        }
        Ok(())
    }

    /// Writes all queued frames to the socket. Cancel-safe.
    pub async fn flush(&mut self) -> Result<(), Error> {
        while !self.chunks.is_empty() || !self.buffer.is_empty() {
            let slices = [0, 1, 2].map(|index| match self.chunks.get(index) {
                Some(chunk) => IoSlice::new(chunk),
                None if index == self.chunks.len() => IoSlice::new(&self.buffer),
                None => IoSlice::new(&[]),
            });
            match self.stream.write_vectored(&slices).await? {
                0 => return Err(Error::Closed),
                byte_count => self.discard_written(byte_count),
            }
        }
        self.buffer.shrink_to(MAX_IDLE_BUFFER_BYTES);
        Ok(self.stream.flush().await?)
    }

    /// Queues a frame without payload and flushes.
    pub async fn send<T: Serialize>(&mut self, message: &T) -> Result<(), Error> {
        self.queue(message)?;
        self.flush().await
    }

    /// Flushes and then closes the writing direction.
    pub async fn shutdown(&mut self) -> Result<(), Error> {
        self.flush().await?;
        Ok(self.stream.shutdown().await?)
    }

    fn queue_message<T: Serialize>(
        &mut self,
        message: &T,
        payload_length: usize,
    ) -> Result<(), Error> {
        let start = self.buffer.len();
        self.buffer.put_bytes(0, HEADER_BYTES);
        cep_messages::encode_into(message, &mut self.buffer);
        let message_length = self.buffer.len() - start - HEADER_BYTES;
        check_frame_length(message_length, payload_length, self.max_frame_bytes)
            .inspect_err(|_| self.buffer.truncate(start))?;
        let mut header = &mut self.buffer[start..];
        header.put_u32_le(message_length as u32);
        header.put_u32_le(payload_length as u32);
        Ok(())
    }

    fn discard_written(&mut self, mut byte_count: usize) {
        while let Some(chunk) = self.chunks.pop_front_if(|chunk| chunk.len() <= byte_count) {
            byte_count -= chunk.len();
        }
        match self.chunks.front_mut() {
            Some(chunk) => chunk.advance(byte_count),
            None if byte_count == self.buffer.len() => self.buffer.clear(),
            None => {
                let unwritten = Bytes::from(std::mem::take(&mut self.buffer)).slice(byte_count..);
                self.chunks.push_back(unwritten);
            }
        }
    }
}

/// Returns a frame up to its payload of `payload_length` bytes, for a writer that has no [`FrameWriter`].
pub fn encode_frame<T: Serialize>(message: &T, payload_length: u32) -> Vec<u8> {
    let mut frame = vec![0; HEADER_BYTES];
    cep_messages::encode_into(message, &mut frame);
    let message_length = (frame.len() - HEADER_BYTES) as u32;
    let mut header = &mut frame[..];
    header.put_u32_le(message_length);
    header.put_u32_le(payload_length);
    frame
}

/// Reads a frame of at most `limit` bytes from a blocking `stream` into `buffer`, which only grows.
/// Returns its message and its payload.
pub fn read_frame_blocking<'a, T: Deserialize<'a>>(
    mut stream: impl std::io::Read,
    buffer: &'a mut Vec<u8>,
    limit: usize,
) -> Result<(T, &'a [u8]), Error> {
    let mut header = [0; HEADER_BYTES];
    stream.read_exact(&mut header)?;
    let mut header = &header[..];
    let (message_length, payload_length) =
        (header.get_u32_le() as usize, header.get_u32_le() as usize);
    let length = check_frame_length(message_length, payload_length, limit)?;
    buffer.resize(length.max(buffer.len()), 0);
    stream.read_exact(&mut buffer[..length])?;
    let (message, payload) = buffer[..length].split_at(message_length);
    Ok((cep_messages::decode(message)?, payload))
}

/// Returns the sum of both lengths if it is within `limit` and fits the header.
fn check_frame_length(
    message_length: usize,
    payload_length: usize,
    limit: usize,
) -> Result<usize, Error> {
    let limit = limit.min(u32::MAX as usize);
    let length = message_length as u64 + payload_length as u64;
    if length > limit as u64 {
        return Err(Error::FrameTooLarge { length, limit });
    }
    Ok(length as usize)
}
