//! Runs the TLS handshake of rustls on a socket, and hands its keys to the record layer.

use std::io::{self, ErrorKind};

use rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use rustls::kernel::KernelConnection;
use rustls::pki_types::CertificateDer;
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::unbuffered::{ConnectionState, EncodeError, EncodeTlsData, UnbufferedStatus};
use rustls::{CommonState, ExtractedSecrets};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::records::{RecordCipher, get_record_length};
use crate::tls_stream::TlsStream;

/// The room for each read. A whole flight of this cluster's handshakes is smaller.
const READ_BYTES: usize = 4 << 10;
/// The limit of the received bytes that rustls has not consumed.
const MAX_UNCONSUMED_BYTES: usize = 128 << 10;

/// The client's or the server's side of a handshake.
pub(crate) trait Handshake {
    type Data: Send + 'static;

    fn process_records<'a, 'b>(
        &'a mut self,
        records: &'b mut [u8],
    ) -> UnbufferedStatus<'a, 'b, Self::Data>;
    fn get_state(&self) -> &CommonState;
    fn into_keys(self) -> Result<(ExtractedSecrets, KernelConnection<Self::Data>), rustls::Error>;
}

macro_rules! implement_handshake {
    ($connection:ty, $data:ty) => {
        impl Handshake for $connection {
            type Data = $data;

            fn process_records<'a, 'b>(
                &'a mut self,
                records: &'b mut [u8],
            ) -> UnbufferedStatus<'a, 'b, $data> {
                self.process_tls_records(records)
            }

            fn get_state(&self) -> &CommonState {
                self
            }

            fn into_keys(
                self,
            ) -> Result<(ExtractedSecrets, KernelConnection<$data>), rustls::Error> {
                self.dangerous_into_kernel_connection()
            }
        }
    };
}

implement_handshake!(UnbufferedClientConnection, ClientConnectionData);
implement_handshake!(UnbufferedServerConnection, ServerConnectionData);

/// The result of a handshake.
pub(crate) struct Established {
    pub stream: TlsStream,
    pub peer_certificate: Option<CertificateDer<'static>>,
    pub protocol: Option<Vec<u8>>,
}

pub(crate) async fn establish_stream(
    mut socket: TcpStream,
    mut handshake: impl Handshake,
) -> io::Result<Established> {
    let (mut input, mut output) = (Vec::new(), Vec::new());
    // rustls gets one record at a time, so that it consumes none that follows the handshake.
    let mut offered_length = 0;
    loop {
        let result = advance_handshake(&mut handshake, &mut input[..offered_length], &mut output);
        let consumed_length = match result {
            Ok(length) => length,
            Err(error) => {
                // rustls may have queued an alert for the peer. It must process no further input.
                while handshake.get_state().wants_write()
                    && let Ok(ConnectionState::EncodeTlsData(record)) =
                        handshake.process_records(&mut []).state
                {
                    append_record(record, &mut output);
                }
                let _ = socket.write_all(&output).await;
                return Err(error);
            }
        };
        input.drain(..consumed_length);
        offered_length -= consumed_length;
        let is_complete = !handshake.get_state().is_handshaking();
        // The replies to one flight share a packet.
        if is_complete || get_record_length(&input[offered_length..]) == Ok(None) {
            socket.write_all(&std::mem::take(&mut output)).await?;
        }
        if is_complete {
            break;
        }
        offered_length += read_record(&mut socket, &mut input, offered_length).await?;
    }
    let state = handshake.get_state();
    let peer_certificate = state.peer_certificates().and_then(<[_]>::first).cloned();
    let protocol = state.alpn_protocol().map(<[u8]>::to_vec);
    let (secrets, key_schedule) = handshake.into_keys().map_err(io::Error::other)?;
    let cipher = RecordCipher::new(secrets, key_schedule).map_err(io::Error::other)?;
    Ok(Established {
        stream: TlsStream::new(socket, cipher, input.split_off(offered_length)),
        peer_certificate,
        protocol,
    })
}

/// Processes `records`, appends the replies to `output`, and returns the consumed length.
fn advance_handshake(
    handshake: &mut impl Handshake,
    records: &mut [u8],
    output: &mut Vec<u8>,
) -> io::Result<usize> {
    let mut consumed_length = 0;
    loop {
        let status = handshake.process_records(&mut records[consumed_length..]);
        consumed_length += status.discard;
        match status.state.map_err(io::Error::other)? {
            ConnectionState::EncodeTlsData(record) => append_record(record, output),
            ConnectionState::TransmitTlsData(transmission) => transmission.done(),
            ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => {
                return Ok(consumed_length);
            }
            _ => return Err(ErrorKind::UnexpectedEof.into()),
        }
    }
}

fn append_record<Data>(mut record: EncodeTlsData<'_, Data>, output: &mut Vec<u8>) {
    if let Err(EncodeError::InsufficientSize(error)) = record.encode(&mut []) {
        let start = output.len();
        output.resize(start + error.required_size, 0);
        let result = record.encode(&mut output[start..]);
        result.expect("the buffer has the required size");
    }
}

/// Reads until `input` has a whole record at `start`, and returns its length.
async fn read_record(
    socket: &mut TcpStream,
    input: &mut Vec<u8>,
    start: usize,
) -> io::Result<usize> {
    loop {
        if let Some(length) = get_record_length(&input[start..]).map_err(io::Error::other)? {
            return Ok(length);
        }
        if input.len() > MAX_UNCONSUMED_BYTES {
            return Err(io::Error::other(rustls::Error::PeerSentOversizedRecord));
        }
        input.reserve(READ_BYTES);
        if socket.read_buf(input).await? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
    }
}
