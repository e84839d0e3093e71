//! A read buffer between the socket and rustls, which by itself reads 4 KiB per system call.
//!
//! The buffer is borrowed from the thread while it has bytes, so an idle connection costs no
//! memory. See `journal/data-path.md`.

use std::{
    cell::Cell,
    io::{self, IoSlice},
    pin::{Pin, pin},
    task::{Context, Poll, ready},
};

use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf},
    net::TcpStream,
};

const BUFFER_BYTES: usize = 256 << 10;
/// The limit of the bytes that arrive without a wake-up.
const MAX_BATCH_BYTES: usize = 256 << 10;
const RECORD_HEADER_BYTES: usize = 5;

thread_local! {
    static SPARE_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

pub(crate) struct ReadAhead {
    socket: TcpStream,
    buffer: Vec<u8>,
    /// The length of the prefix of `buffer` that the caller has read.
    position: usize,
    last_read_bytes: usize,
    record: PartialRecord,
    /// The socket's `SO_RCVLOWAT`.
    low_watermark: usize,
}

/// The TLS record of which only a part has been read from the socket.
#[derive(Default)]
struct PartialRecord {
    header: [u8; RECORD_HEADER_BYTES],
    length: usize,
}

impl PartialRecord {
    fn add_bytes(&mut self, mut bytes: &[u8]) {
        while let Some(&byte) = bytes.first() {
            if let Some(header_byte) = self.header.get_mut(self.length) {
                *header_byte = byte;
            }
            let [.., high, low] = self.header;
            let full_length = RECORD_HEADER_BYTES + usize::from(u16::from_be_bytes([high, low]));
            let step = match self.length {
                ..RECORD_HEADER_BYTES => 1,
                length => bytes.len().min(full_length - length),
            };
            (self.length, bytes) = ((self.length + step) % full_length, &bytes[step..]);
        }
    }
}

impl ReadAhead {
    pub fn new(socket: TcpStream) -> Self {
        Self {
            socket,
            buffer: Vec::new(),
            position: 0,
            last_read_bytes: 0,
            record: PartialRecord::default(),
            low_watermark: 1,
        }
    }

    pub fn socket(&self) -> &TcpStream {
        &self.socket
    }

    /// Asks the kernel for one wake-up when `plaintext_bytes` more can be decrypted, in place of one
    /// per packet. Call it after each read that is pending, or never.
    pub fn expect_bytes(&mut self, plaintext_bytes: usize) -> io::Result<()> {
        // Ciphertext is longer than its plaintext, so at least this much is yet to arrive.
        let unread_bytes = self.record.length + self.buffer.len() - self.position;
        let missing_bytes = plaintext_bytes.saturating_sub(unread_bytes);
        let is_worthwhile = self.low_watermark > 1 || missing_bytes > self.last_read_bytes;
        let low_watermark = missing_bytes.clamp(1, MAX_BATCH_BYTES);
        if is_worthwhile && low_watermark != self.low_watermark {
            match set_low_watermark(&self.socket, low_watermark as libc::c_int) {
                Ok(()) => self.low_watermark = low_watermark,
                Err(error) if self.low_watermark > 1 => return Err(error),
                // A kernel without this option wakes the task for each packet.
                Err(_) => {}
            }
        }
        Ok(())
    }

    fn poll_refill(&mut self, context: &mut Context<'_>) -> Poll<io::Result<usize>> {
        self.buffer = SPARE_BUFFER.take();
        self.buffer.reserve_exact(BUFFER_BYTES);
        let result = pin!(self.socket.read_buf(&mut self.buffer)).poll(context);
        if self.buffer.is_empty() {
            self.release_buffer();
        } else {
            self.last_read_bytes = self.buffer.len();
            self.record.add_bytes(&self.buffer);
        }
        result
    }

    fn release_buffer(&mut self) {
        self.position = 0;
        self.buffer.clear();
        SPARE_BUFFER.set(std::mem::take(&mut self.buffer));
    }
}

#[expect(unsafe_code, reason = "no safe binding has SO_RCVLOWAT")]
fn set_low_watermark(socket: &TcpStream, byte_count: libc::c_int) -> io::Result<()> {
    let (value, length) = (
        &raw const byte_count,
        size_of_val(&byte_count) as libc::socklen_t,
    );
    let descriptor = std::os::fd::AsRawFd::as_raw_fd(socket);
    // SAFETY: `value` has `length` readable bytes.
    match unsafe {
        libc::setsockopt(
            descriptor,
            libc::SOL_SOCKET,
            libc::SO_RCVLOWAT,
            value.cast(),
            length,
        )
    } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

impl AsyncRead for ReadAhead {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.buffer.is_empty() && ready!(this.poll_refill(context))? == 0 {
            return Poll::Ready(Ok(()));
        }
        let length = output.remaining().min(this.buffer.len() - this.position);
        output.put_slice(&this.buffer[this.position..][..length]);
        this.position += length;
        if this.position == this.buffer.len() {
            this.release_buffer();
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for ReadAhead {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partial_record_is_found_however_the_stream_is_cut() {
        let (mut stream, mut starts) = (Vec::new(), vec![0]);
        for length in [300_u16, 0, 1, 17, 256] {
            stream.extend([23, 3, 3].into_iter().chain(length.to_be_bytes()));
            stream.resize(stream.len() + usize::from(length), 0xff);
            starts.push(stream.len());
        }
        for chunk_bytes in 1..=stream.len() {
            let (mut record, mut end) = (PartialRecord::default(), 0);
            for chunk in stream.chunks(chunk_bytes) {
                record.add_bytes(chunk);
                end += chunk.len();
                let start = starts.iter().rfind(|&&start| start <= end).unwrap();
                assert_eq!(record.length, end - start, "chunk_bytes={chunk_bytes}");
            }
        }
    }
}
