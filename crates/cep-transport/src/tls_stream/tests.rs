//! The record layer against that of rustls, and against damaged input.

use std::sync::Arc;

use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;
use rustls::{ClientConfig, ServerConfig};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::*;
use crate::Role;
use crate::credentials::{Authority, DEFAULT_VALIDITY};
use crate::handshake::establish_stream;

struct Fixture {
    client: (TcpStream, Arc<ClientConfig>),
    server: (TcpStream, Arc<ServerConfig>),
}

async fn create_fixture() -> Fixture {
    let authority = Authority::generate(&["a=localhost:1".parse().unwrap()]).unwrap();
    let config = authority.issue(Role::Reader, "alice", DEFAULT_VALIDITY);
    let configs = crate::tls::build_configs(&config.unwrap(), &Default::default()).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let socket = TcpStream::connect(listener.local_addr().unwrap()).await;
    Fixture {
        client: (socket.unwrap(), Arc::new(configs.0)),
        server: (listener.accept().await.unwrap().0, Arc::new(configs.1)),
    }
}

async fn connect_stream((socket, config): (TcpStream, Arc<ClientConfig>)) -> TlsStream {
    let handshake = UnbufferedClientConnection::new(config, "a".try_into().unwrap()).unwrap();
    establish_stream(socket, handshake).await.unwrap().stream
}

async fn accept_stream((socket, config): (TcpStream, Arc<ServerConfig>)) -> TlsStream {
    let handshake = UnbufferedServerConnection::new(config).unwrap();
    establish_stream(socket, handshake).await.unwrap().stream
}

async fn connect_pair() -> (TlsStream, TlsStream) {
    let Fixture { client, server } = create_fixture().await;
    tokio::join!(connect_stream(client), accept_stream(server))
}

async fn assert_transfer(
    writer: &mut (impl AsyncWrite + Unpin),
    reader: &mut (impl AsyncRead + Unpin),
    length: usize,
) {
    // Trailing zeros must not be taken for padding.
    let mut expected: Vec<u8> = (0..length).map(|_| rand::random()).collect();
    expected[length - 1] = 0;
    let mut actual = vec![1; length];
    let write = async { writer.write_all(&expected).await.and(writer.flush().await) };
    tokio::try_join!(write, reader.read_exact(&mut actual)).unwrap();
    assert!(actual == expected, "length={length}");
}

fn encrypt_data(stream: &mut TlsStream, plaintext: &[u8]) -> Vec<u8> {
    let (cipher, mut records) = (stream.cipher.as_mut().unwrap(), Vec::new());
    cipher.encrypt_data(plaintext, &mut records).unwrap();
    records
}

#[tokio::test]
async fn both_sides_exchange_data_key_updates_and_the_end_with_rustls() {
    for is_client in [true, false] {
        let Fixture { client, server } = create_fixture().await;
        let (mut own, mut other): (_, tokio_rustls::TlsStream<_>) = if is_client {
            let accept = TlsAcceptor::from(server.1).accept(server.0);
            let (own, other) = tokio::join!(connect_stream(client), accept);
            (own, other.unwrap().into())
        } else {
            let connect = TlsConnector::from(client.1).connect("a".try_into().unwrap(), client.0);
            let (own, other) = tokio::join!(accept_stream(server), connect);
            (own, other.unwrap().into())
        };
        for length in [1, 16_383, 16_384, 16_385, BATCH_BYTES + 1, 5_000_000, 2] {
            match &mut other {
                tokio_rustls::TlsStream::Client(other) => other.get_mut().1.refresh_traffic_keys(),
                tokio_rustls::TlsStream::Server(other) => other.get_mut().1.refresh_traffic_keys(),
            }
            .unwrap();
            assert_transfer(&mut other, &mut own, length).await;
            assert_transfer(&mut own, &mut other, length).await;
        }
        assert_eq!(own.cipher.as_ref().unwrap().count_sent_records(), 1);
        tokio::try_join!(own.shutdown(), other.shutdown()).unwrap();
        assert_eq!(own.read(&mut [0]).await.unwrap(), 0);
        assert_eq!(other.read(&mut [0]).await.unwrap(), 0);
    }
}

#[tokio::test]
async fn handshake_messages_may_span_records() {
    let Fixture {
        mut client,
        mut server,
    } = create_fixture().await;
    Arc::make_mut(&mut client.1).max_fragment_size = Some(32);
    Arc::make_mut(&mut server.1).max_fragment_size = Some(32);
    let (mut client, mut server) = tokio::join!(connect_stream(client), accept_stream(server));
    assert_transfer(&mut client, &mut server, 100).await;
}

#[tokio::test]
async fn a_handshake_with_a_changed_byte_fails_without_a_panic() {
    let Fixture { client, server } = create_fixture().await;
    let (client_config, server_config) = (client.1, server.1);
    let mut hello = Vec::new();
    let session = rustls::ClientConnection::new(client_config, "a".try_into().unwrap());
    session.unwrap().write_tls(&mut hello).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    for index in 0..2 * hello.len() {
        let mut bytes = hello.repeat(2);
        bytes[index] ^= rand::random_range(1..=255);
        let mut socket = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        socket.write_all(&bytes).await.unwrap();
        socket.shutdown().await.unwrap();
        let handshake = UnbufferedServerConnection::new(server_config.clone()).unwrap();
        let accepted = listener.accept().await.unwrap().0;
        assert!(
            establish_stream(accepted, handshake).await.is_err(),
            "{bytes:?}"
        );
    }
}

#[tokio::test]
async fn a_key_is_replaced_before_its_confidentiality_limit() {
    let (mut client, mut server) = connect_pair().await;
    let sender = client.cipher.as_mut().unwrap();
    RecordCipher::skip_to_last_records(sender, server.cipher.as_mut().unwrap());
    assert_transfer(&mut client, &mut server, 5 << 14).await;
    assert_eq!(client.cipher.unwrap().count_sent_records(), 3);
}

#[tokio::test]
async fn records_may_be_cut_anywhere_and_leave_no_buffer() {
    let (mut client, mut server) = connect_pair().await;
    client.socket.set_nodelay(true).unwrap();
    for cut_index in 1..50 {
        let records = [b"abc", b"def"].map(|text| encrypt_data(&mut client, text));
        let (records, mut actual) = (records.concat(), [0; 6]);
        let write = async {
            client.socket.write_all(&records[..cut_index]).await?;
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
            client.socket.write_all(&records[cut_index..]).await
        };
        tokio::try_join!(write, server.read_exact(&mut actual)).unwrap();
        assert_eq!((&actual, server.input.capacity()), (b"abcdef", 0));
    }
}

#[tokio::test]
async fn a_changed_repeated_or_truncated_record_fails_every_later_read() {
    const RECORD_BYTES: usize = 25;
    for case in 0..RECORD_BYTES + 2 {
        let (mut client, mut server) = connect_pair().await;
        let [first, mut second] = [b"abc", b"def"].map(|text| encrypt_data(&mut client, text));
        match case {
            ..RECORD_BYTES => second[case] ^= 1,
            RECORD_BYTES => second = first.clone(),
            _ => second.clear(),
        }
        let records = [first, second].concat();
        client.socket.write_all(&records).await.unwrap();
        client.socket.shutdown().await.unwrap();
        let mut actual = Vec::new();
        for _ in 0..2 {
            assert!(server.read_to_end(&mut actual).await.is_err(), "{case}");
            assert_eq!(actual, b"abc");
        }
    }
}
