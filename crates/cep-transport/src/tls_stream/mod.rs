//! An established TLS connection on a socket.
//!
//! Each direction borrows a buffer from its thread while it has bytes, so an idle connection costs
//! no memory, and all connections of a thread use the same cache lines.

#[cfg(test)]
mod tests;

use std::cell::Cell;
use std::io::{self, ErrorKind, IoSlice};
use std::ops::Range;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::records::{Content, RecordCipher, get_record_length};

/// The limit of the bytes of one system call, and of those that arrive without a wake-up.
const BATCH_BYTES: usize = 256 << 10;

thread_local! {
    static SPARE_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

fn take_spare_buffer() -> Vec<u8> {
    let mut buffer = SPARE_BUFFER.take();
    buffer.clear();
    buffer
}

pub(crate) struct TlsStream {
    socket: TcpStream,
    /// The first error of the cipher replaces it.
    cipher: Result<RecordCipher, rustls::Error>,
    /// Received records. Those before `record_start` have been decrypted.
    input: Vec<u8>,
    record_start: usize,
    /// The indexes of the plaintext in `input` that the caller has yet to read.
    unread: Range<usize>,
    has_input_ended: bool,
    last_read_bytes: usize,
    /// The socket's `SO_RCVLOWAT`.
    low_watermark: usize,
    /// Encrypted records, of which the socket has taken `written_length` bytes.
    output: Vec<u8>,
    written_length: usize,
    has_output_ended: bool,
}

impl TlsStream {
    /// `input` has the bytes that were read from `socket` after the handshake's.
    pub fn new(socket: TcpStream, cipher: RecordCipher, input: Vec<u8>) -> Self {
        Self {
            socket,
            cipher: Ok(cipher),
            input,
            record_start: 0,
            unread: 0..0,
            has_input_ended: false,
            last_read_bytes: 0,
            low_watermark: 1,
            output: Vec::new(),
            written_length: 0,
            has_output_ended: false,
        }
    }

    pub fn socket(&self) -> &TcpStream {
        &self.socket
    }

    /// Asks the kernel for one wake-up when `plaintext_bytes` more can be decrypted, in place of one
    /// per packet. Call it after each read that is pending, or never.
    pub fn expect_bytes(&mut self, plaintext_bytes: usize) -> io::Result<()> {
        // Ciphertext is longer than its plaintext, so at least this much is yet to arrive.
        let missing_bytes = plaintext_bytes.saturating_sub(self.input.len());
        let is_worthwhile = self.low_watermark > 1 || missing_bytes > self.last_read_bytes;
        let low_watermark = missing_bytes.clamp(1, BATCH_BYTES);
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

    /// Decrypts the next record of `input`. Returns false if it is incomplete.
    fn decrypt_next_record(&mut self) -> io::Result<bool> {
        let (start, records) = (self.record_start, &mut self.input[self.record_start..]);
        let decrypted = use_cipher(&mut self.cipher, |cipher| {
            let length = get_record_length(records)?;
            let decrypt = |length| Ok((length, cipher.decrypt_record(&mut records[..length])?));
            length.map(decrypt).transpose()
        });
        let Some((length, content)) = decrypted? else {
            return Ok(false);
        };
        self.record_start += length;
        match content {
            Content::Data(indexes) => self.unread = start + indexes.start..start + indexes.end,
            Content::EndOfStream => self.has_input_ended = true,
        }
        Ok(true)
    }

    /// Appends bytes from the socket to the incomplete record at the end of `input`.
    fn poll_input(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.release_input();
        ready!(self.socket.poll_read_ready(context))?;
        let mut buffer = take_spare_buffer();
        buffer.reserve_exact(BATCH_BYTES);
        buffer.extend_from_slice(&self.input);
        let result = pin!(self.socket.read_buf(&mut buffer)).poll(context);
        let Poll::Ready(Ok(byte_count @ 1..)) = result else {
            SPARE_BUFFER.set(buffer);
            return result.map(|result| result.and(Err(ErrorKind::UnexpectedEof.into())));
        };
        (self.input, self.last_read_bytes) = (buffer, byte_count);
        Poll::Ready(Ok(()))
    }

    /// Keeps only the bytes of `input` that are not decrypted, in a buffer of their size.
    fn release_input(&mut self) {
        if self.record_start > 0 || self.input.capacity() >= BATCH_BYTES {
            let rest = self.input[std::mem::take(&mut self.record_start)..].to_vec();
            let buffer = std::mem::replace(&mut self.input, rest);
            if buffer.capacity() >= BATCH_BYTES {
                SPARE_BUFFER.set(buffer);
            }
        }
    }

    /// Writes all of `output` to the socket.
    fn poll_output(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.written_length < self.output.len() {
            let unwritten = &self.output[self.written_length..];
            match ready!(Pin::new(&mut self.socket).poll_write(context, unwritten))? {
                0 => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                byte_count => self.written_length += byte_count,
            }
        }
        if std::mem::take(&mut self.written_length) > 0 {
            SPARE_BUFFER.set(std::mem::take(&mut self.output));
        }
        Poll::Ready(Ok(()))
    }
}

fn use_cipher<T>(
    cipher: &mut Result<RecordCipher, rustls::Error>,
    operation: impl FnOnce(&mut RecordCipher) -> Result<T, rustls::Error>,
) -> io::Result<T> {
    let result = cipher.as_mut().map_err(|error| error.clone());
    result.and_then(operation).map_err(|error| {
        *cipher = Err(error.clone());
        io::Error::new(ErrorKind::InvalidData, error)
    })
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

impl AsyncRead for TlsStream {
    /// Returns the plaintext of at most one record. An end without the peer's alert is an error.
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        while this.unread.is_empty() {
            if this.has_input_ended {
                return Poll::Ready(Ok(()));
            }
            if !this.decrypt_next_record()? {
                ready!(this.poll_input(context))?;
            }
        }
        let length = output.remaining().min(this.unread.len());
        output.put_slice(&this.input[this.unread.start..][..length]);
        this.unread.start += length;
        if this.unread.is_empty() && get_record_length(&this.input[this.record_start..]) == Ok(None)
        {
            this.release_input();
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for TlsStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    /// Each slice starts a record, so a frame's header can be read with its first packet.
    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        ready!(this.poll_output(context))?;
        let (mut records, mut byte_count) = (take_spare_buffer(), 0);
        for slice in slices {
            // The rest of a slice that is only a little too long would need its own system call.
            let free_bytes = BATCH_BYTES.saturating_sub(byte_count);
            let length = match slice.len() {
                length if length <= free_bytes + free_bytes / 8 => length,
                _ => free_bytes,
            };
            use_cipher(&mut this.cipher, |cipher| {
                cipher.encrypt_data(&slice[..length], &mut records)
            })?;
            byte_count += length;
            if length < slice.len() {
                break;
            }
        }
        this.output = records;
        let _ = this.poll_output(context)?;
        Poll::Ready(Ok(byte_count))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_mut().poll_output(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if !std::mem::replace(&mut this.has_output_ended, true) {
            use_cipher(&mut this.cipher, |cipher| {
                cipher.encrypt_end_of_stream(&mut this.output)
            })?;
        }
        ready!(this.poll_output(context))?;
        match ready!(Pin::new(&mut this.socket).poll_shutdown(context)) {
            // The peer has closed the connection first.
            Err(error) if error.kind() == ErrorKind::NotConnected => Poll::Ready(Ok(())),
            result => Poll::Ready(result),
        }
    }
}
