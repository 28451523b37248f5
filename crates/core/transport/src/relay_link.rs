//! The connection of a relay link: mutual TLS that carries frames in both directions, without HTTP.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{SinkExt, TryStreamExt};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_rustls::TlsConnector;
use tokio_util::codec::LengthDelimitedCodec;
use tokio_util::io::InspectReader;
use tpir_protocol::relay_link::{LINK_PROTOCOL, MAX_LINK_REPLY_BYTES};

use crate::dial::{connect_any_address, resolve_address};
use crate::{BoxError, BufferedSocket, TlsClientConfig, hash_certificate_key};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// The frames that are ready together are sent in TLS records of full size, up to this many bytes at a time.
const WRITE_BATCH_BYTES: usize = 64 << 10;

/// What a frame handler may return: the time before which no further frame is read.
#[derive(Default)]
pub struct ReadPause(pub Option<Instant>);

impl From<()> for ReadPause {
    fn from((): ()) -> Self {
        Self::default()
    }
}

/// Connects to the scan server at `address`, and then calls [`exchange_frames`]. Fails once the server's key is revoked.
/// `record_bytes` gets the length of each read, so the caller sees a long frame advance.
pub async fn run_relay_link<T: Into<ReadPause>>(
    address: &str,
    tls: &TlsClientConfig,
    outgoing_frames: mpsc::Receiver<Bytes>,
    mut record_bytes: impl FnMut(usize),
    handle_frame: impl FnMut(Bytes) -> Result<T, BoxError>,
) -> Result<(), BoxError> {
    let mut config = rustls::ClientConfig::clone(&tls.config);
    config.alpn_protocols = vec![LINK_PROTOCOL.into()];
    let (stream, _) = timeout(CONNECT_TIMEOUT, connect_any_address(resolve_address(address, None).await?)).await??;
    let (socket, driver) = BufferedSocket::new(stream)?;
    let run_protocols = pin!(async {
        let handshake = TlsConnector::from(Arc::new(config)).connect(tls.server_name.clone(), socket);
        let stream = timeout(CONNECT_TIMEOUT, handshake).await??;
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let key = hash_certificate_key(certificate.ok_or("the server sent no certificate")?)?;
        let revocations = tls.revocations.clone().unwrap_or_default();
        let stream = InspectReader::new(stream, |bytes| record_bytes(bytes.len()));
        tokio::select! {
            biased;
            () = revocations.wait_until_revoked(&key) => Err("the server's certificate is revoked".into()),
            result = exchange_frames(stream, MAX_LINK_REPLY_BYTES, outgoing_frames, handle_frame) => result,
        }
    });
    driver.run_connection(run_protocols).await
}

/// Sends `outgoing_frames` and passes each received frame to `handle_frame`, until either direction ends or fails.
pub async fn exchange_frames<T: Into<ReadPause>>(
    stream: impl AsyncRead + AsyncWrite,
    max_received_frame_bytes: usize,
    mut outgoing_frames: mpsc::Receiver<Bytes>,
    mut handle_frame: impl FnMut(Bytes) -> Result<T, BoxError>,
) -> Result<(), BoxError> {
    let (reader, writer) = tokio::io::split(stream);
    let receive_frames = async {
        let mut frames =
            pin!(LengthDelimitedCodec::builder().max_frame_length(max_received_frame_bytes).new_read(reader));
        while let Some(frame) = frames.try_next().await? {
            let ReadPause(resume_at) = handle_frame(frame.freeze())?.into();
            if let Some(time) = resume_at {
                sleep_until(time).await;
            }
        }
        Ok(())
    };
    let send_frames = async {
        let mut sink = LengthDelimitedCodec::builder().max_frame_length(u32::MAX as usize).new_write(writer);
        sink.set_backpressure_boundary(WRITE_BATCH_BYTES);
        while let Some(frame) = outgoing_frames.recv().await {
            sink.feed(frame).await?;
            if outgoing_frames.is_empty() {
                SinkExt::<Bytes>::flush(&mut sink).await?;
            }
        }
        Ok(())
    };
    tokio::select! {
        biased;
        result = receive_frames => result,
        result = send_frames => result,
    }
}
