//! Sends a request and its response over a link of any rate.
//!
//! A timeout for a whole request would make a slow link repeat it without end. The receiver
//! therefore reports while a request arrives, and only silence times out.

use std::time::Duration;

use cep_transport::{Error, FrameReader, FrameWriter, read_unless_idle};
use tokio::io::{AsyncRead, AsyncWrite};

use super::{Request, Response, RpcError, RpcRefusal};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
/// A connection without a byte for this long is closed. Its peer may have lost power.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// Sends `request` and returns its response. Fails after `timeout` without a byte from the receiver.
pub(super) async fn send_request(
    reader: &mut FrameReader<impl AsyncRead + Unpin>,
    writer: &mut FrameWriter<impl AsyncWrite + Unpin>,
    request: &Request,
    timeout: Duration,
) -> Result<Response, RpcError> {
    let receiving = async {
        loop {
            let message = read_unless_idle::<Result<_, RpcRefusal>>(reader, timeout).await;
            match message.ok_or(RpcError::Timeout(timeout))??? {
                Response::Receiving => {}
                response => return Ok(response),
            }
        }
    };
    let sending = async { writer.send(request).await.map_err(RpcError::from) };
    tokio::try_join!(biased; sending, receiving).map(|((), response)| response)
}

/// Returns the next request, or `None` if the connection has become idle.
pub(super) async fn read_request(
    reader: &mut FrameReader<impl AsyncRead + Unpin>,
    writer: &mut FrameWriter<impl AsyncWrite + Unpin>,
) -> Result<Option<Request>, Error> {
    let mut silence = Duration::ZERO;
    while silence < IDLE_TIMEOUT {
        let previous_bytes = reader.get_partial_frame_bytes();
        if let Ok(request) = tokio::time::timeout(PROGRESS_INTERVAL, reader.read()).await {
            return request.map(Some);
        }
        silence += PROGRESS_INTERVAL;
        if reader.get_partial_frame_bytes() != previous_bytes {
            silence = Duration::ZERO;
            writer
                .send(&Ok::<_, RpcRefusal>(Response::Receiving))
                .await?;
        }
    }
    Ok(None)
}

/// Returns the output of `handling`, and meanwhile keeps the sender from timing out, unless the disk
/// `is_blocked`. A leader cannot purge the entries of a request that is in flight.
pub(super) async fn report_progress<T>(
    writer: &mut FrameWriter<impl AsyncWrite + Unpin>,
    handling: impl Future<Output = T>,
    is_blocked: impl Fn() -> bool,
) -> Result<T, Error> {
    let mut handling = std::pin::pin!(handling);
    loop {
        if let Ok(output) = tokio::time::timeout(PROGRESS_INTERVAL, &mut handling).await {
            return Ok(output);
        }
        if is_blocked() {
            continue;
        }
        writer
            .send(&Ok::<_, RpcRefusal>(Response::Receiving))
            .await?;
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;
    use crate::raft::network::MAX_FRAME_BYTES;

    /// Sends 1 MiB over a link of 10 kB/s, which fails silently after `packet_count` kB.
    async fn send_over_slow_link(packet_count: usize) -> Result<Response, RpcError> {
        let [
            (client_output, mut link_input),
            (mut link_output, server_input),
            (server_output, client_input),
        ] = [(); 3].map(|()| duplex(1 << 16));
        tokio::spawn(async move {
            for _ in 0..packet_count {
                let mut packet = [0; 1000];
                let length = link_input.read(&mut packet).await.unwrap();
                tokio::time::sleep(Duration::from_millis(100)).await;
                link_output.write_all(&packet[..length]).await.unwrap();
            }
            std::future::pending::<()>().await;
        });
        tokio::spawn(async move {
            let mut reader = FrameReader::new(server_input, MAX_FRAME_BYTES);
            let mut writer = FrameWriter::new(server_output, MAX_FRAME_BYTES);
            read_request(&mut reader, &mut writer)
                .await
                .unwrap()
                .unwrap();
            writer
                .send(&Ok::<_, RpcRefusal>(Response::Done))
                .await
                .unwrap();
        });
        let mut reader = FrameReader::new(client_input, MAX_FRAME_BYTES);
        let mut writer = FrameWriter::new(client_output, MAX_FRAME_BYTES);
        let request = Request::SnapshotChunk(vec![0; 1 << 20].into());
        send_request(&mut reader, &mut writer, &request, Duration::from_secs(3)).await
    }

    #[tokio::test(start_paused = true)]
    async fn request_times_out_only_if_its_link_stops() {
        assert!(matches!(
            send_over_slow_link(2000).await,
            Ok(Response::Done)
        ));
        assert!(matches!(
            send_over_slow_link(500).await,
            Err(RpcError::Timeout(_))
        ));
    }
}
