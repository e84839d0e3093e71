//! A read buffer between the socket and rustls, which by itself reads one record per system call.
//!
//! The buffer exists only while the socket has a backlog, so an idle connection costs no memory.
//! See `journal/data-path.md`.

use std::{
    io::{self, IoSlice},
    pin::{Pin, pin},
    task::{Context, Poll, ready},
};

use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf},
    net::TcpStream,
};

const BUFFER_BYTES: usize = 256 << 10;
/// Reading ahead starts after this many consecutive reads that filled the caller's buffer.
const MIN_FULL_READ_COUNT: u8 = 4;

pub(crate) struct ReadAhead {
    socket: TcpStream,
    buffer: Vec<u8>,
    /// The length of the prefix of `buffer` that the caller has read.
    position: usize,
    full_read_count: u8,
}

impl ReadAhead {
    pub fn new(socket: TcpStream) -> Self {
        Self {
            socket,
            buffer: Vec::new(),
            position: 0,
            full_read_count: 0,
        }
    }

    pub fn socket(&self) -> &TcpStream {
        &self.socket
    }

    fn poll_refill(&mut self, context: &mut Context<'_>) -> Poll<io::Result<usize>> {
        self.position = 0;
        self.buffer.clear();
        self.buffer.reserve_exact(BUFFER_BYTES);
        let result = pin!(self.socket.read_buf(&mut self.buffer)).poll(context);
        if self.buffer.is_empty() {
            (self.buffer, self.full_read_count) = (Vec::new(), 0);
        }
        result
    }
}

impl AsyncRead for ReadAhead {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.full_read_count < MIN_FULL_READ_COUNT {
            let result = Pin::new(&mut this.socket).poll_read(context, output);
            this.full_read_count = match output.remaining() {
                0 => this.full_read_count + 1,
                _ => 0,
            };
            return result;
        }
        if this.position == this.buffer.len() {
            ready!(this.poll_refill(context))?;
        }
        let length = output.remaining().min(this.buffer.len() - this.position);
        output.put_slice(&this.buffer[this.position..][..length]);
        this.position += length;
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
