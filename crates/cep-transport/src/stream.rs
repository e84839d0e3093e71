//! A TLS stream shared by the reading and the writing half of a connection.

use std::{
    io::{self, IoSlice, Write},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};
use tokio_rustls::TlsStream;

use crate::read_ahead::ReadAhead;
use crate::validity::PeerCredential;

/// The limit of the plaintext of one TLS record.
const RECORD_BYTES: usize = 16 << 10;

/// A handle to one TLS stream. Unlike `tokio::io::split`, it keeps the socket accessible.
///
/// Reads and writes fail once the peer's credential has expired or been revoked.
/// The socket closes when the last handle is dropped.
#[derive(Clone)]
pub struct SharedStream(Arc<Mutex<TlsStream<ReadAhead>>>, PeerCredential);

impl SharedStream {
    pub(crate) fn new(stream: TlsStream<ReadAhead>, credential: PeerCredential) -> Self {
        Self(Arc::new(Mutex::new(stream)), credential)
    }

    /// Calls `function` with the socket, to read or set socket options.
    pub fn with_socket<T>(&self, function: impl FnOnce(&TcpStream) -> T) -> T {
        function(self.0.lock().get_ref().0.socket())
    }

    pub(crate) fn expect_bytes(&self, plaintext_bytes: usize) -> io::Result<()> {
        self.0.lock().get_mut().0.expect_bytes(plaintext_bytes)
    }
}

impl AsyncRead for SharedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.1.check()?;
        Pin::new(&mut *self.0.lock()).poll_read(context, buffer)
    }
}

impl AsyncWrite for SharedStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.1.check()?;
        Pin::new(&mut *self.0.lock()).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.1.check()?;
        let mut stream = self.0.lock();
        // A header in a record of its own tells the reader the length with the first packet.
        if let (TlsStream::Server(server), [header, payload, ..]) = (&mut *stream, slices)
            && header.len() < RECORD_BYTES
            && payload.len() > RECORD_BYTES
            && let byte_count @ 1.. = server.get_mut().1.writer().write(header)?
        {
            return Poll::Ready(Ok(byte_count));
        }
        Pin::new(&mut *stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_shutdown(context)
    }
}
