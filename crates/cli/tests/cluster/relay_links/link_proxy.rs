//! A faulty operator: it terminates a relay's links, and forwards them to its real scan server.

use std::collections::HashSet;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::pki_types::PrivateKeyDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tpir_protocol::lookup::{Refusal, ServedRange};
use tpir_protocol::relay_link::{LINK_PROTOCOL, LinkReply, LinkRequest, MAX_LINK_REQUEST_BYTES, ReplicaStatus};
use tpir_protocol::{decode, encode};
use tpir_transport::tls::get_crypto_provider;
use tpir_transport::{BoxError, TlsClientConfig, exchange_frames, load_certificates, run_relay_link};

use crate::fixture::Fixture;
use crate::keys::load_deployment;
use crate::relay_access::create_tls;

const MAX_QUEUED_FRAME_COUNT: usize = 1 << 16;

/// The default is an honest operator.
#[derive(Clone, Default)]
pub struct Faults {
    pub query_handling: QueryHandling,
    /// Replaces the range in each status.
    pub range: Option<ServedRange>,
    /// Is set in each status.
    pub is_draining: bool,
    /// Replaces the credit in each heartbeat.
    pub credit: Option<u32>,
    /// Replaces the backlog in each heartbeat.
    pub backlog_percent: Option<u8>,
}

#[derive(Clone, Copy, Default)]
pub enum QueryHandling {
    #[default]
    Forward,
    Refuse,
    Drop,
}

pub struct LinkProxy {
    pub faults: Mutex<Faults>,
    /// The ciphertexts of all queries that the relay has sent to this operator.
    pub ciphertexts: Mutex<HashSet<Vec<u8>>>,
    /// The queue of frames towards the relay, on the latest link.
    pub replies: Mutex<Option<mpsc::Sender<Bytes>>>,
    acceptor: TlsAcceptor,
    server_address: String,
    /// Authenticates as `relay-0` to the scan server.
    relay_tls: TlsClientConfig,
}

impl LinkProxy {
    /// Takes the port of the operator's stopped scan server, and configures that server to listen on another.
    pub async fn start(fixture: &Fixture, operator_id: u8) -> Arc<Self> {
        let config_path = format!("scan-{operator_id}-r0-s0/config.toml");
        let mut config: tpir_scan::Config = toml::from_str(&fixture.read_file(&config_path)).unwrap();
        let listener = TcpListener::bind(config.node.listen).await.unwrap();
        config.node.listen = fixture.ports.get_address(100 + u16::from(operator_id));
        fixture.write_file(&config_path, toml::to_string(&config).unwrap());

        let node_directory = fixture.get_path(&format!("scan-{operator_id}-r0-s0"));
        let certificates = load_certificates(&node_directory.join("node.crt")).unwrap();
        let key = PrivateKeyDer::from_pem_file(node_directory.join("node.key")).unwrap();
        let builder = ServerConfig::builder_with_provider(get_crypto_provider()).with_safe_default_protocol_versions();
        let mut tls = builder.unwrap().with_no_client_auth().with_single_cert(certificates, key).unwrap();
        tls.alpn_protocols = vec![LINK_PROTOCOL.into()];
        let operator = &load_deployment(fixture).operators[usize::from(operator_id) - 1];
        let proxy = Arc::new(Self {
            faults: Mutex::default(),
            ciphertexts: Mutex::default(),
            replies: Mutex::default(),
            acceptor: Arc::new(tls).into(),
            server_address: config.node.listen.to_string(),
            relay_tls: create_tls(fixture, &operator.ca_certificate_pem, Some("relay-0")),
        });
        tokio::spawn(proxy.clone().accept_links(listener));
        proxy
    }

    async fn accept_links(self: Arc<Self>, listener: TcpListener) {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(self.clone().serve_link(stream));
        }
    }

    async fn serve_link(self: Arc<Self>, stream: TcpStream) -> Result<(), BoxError> {
        stream.set_nodelay(true)?;
        let stream = self.acceptor.accept(stream).await?;
        let [(requests, outgoing_requests), (replies, outgoing_replies)] =
            [(); 2].map(|()| mpsc::channel(MAX_QUEUED_FRAME_COUNT));
        *self.replies.lock() = Some(replies.clone());
        let send_reply = |reply: &LinkReply| replies.try_send(Bytes::from(encode(reply)));
        let handle_request = |frame: Bytes| {
            if let LinkRequest::Query { id, sealed, .. } = decode(&frame)? {
                self.ciphertexts.lock().insert(sealed.ciphertext.into());
                match self.faults.lock().query_handling {
                    QueryHandling::Forward => {}
                    QueryHandling::Refuse => {
                        return Ok(send_reply(&LinkReply::Refused { id, refusal: Refusal::Unavailable.into() })?);
                    }
                    QueryHandling::Drop => return Ok(()),
                }
            }
            Ok(requests.try_send(frame)?)
        };
        let (mut true_status, mut sent_status) = (ReplicaStatus::default(), ReplicaStatus::default());
        let handle_reply = |frame: Bytes| {
            let faults = self.faults.lock().clone();
            match LinkReply::decode_frame(&frame)? {
                LinkReply::Status(status) => true_status = status,
                LinkReply::Heartbeat { credit, backlog_percent, .. } => send_reply(&LinkReply::Heartbeat {
                    // An operator that drops queries would also claim to have received them.
                    received_id: u64::MAX,
                    credit: faults.credit.unwrap_or(credit),
                    backlog_percent: faults.backlog_percent.unwrap_or(backlog_percent),
                })?,
                reply => send_reply(&reply)?,
            }
            let status = ReplicaStatus {
                range: faults.range.or(true_status.range.clone()),
                is_draining: faults.is_draining || true_status.is_draining,
                ..true_status.clone()
            };
            if status != sent_status {
                sent_status = status.clone();
                send_reply(&LinkReply::Status(status))?;
            }
            Ok(())
        };
        tokio::select! {
            result = exchange_frames(stream, MAX_LINK_REQUEST_BYTES, outgoing_replies, handle_request) => result,
            result = run_relay_link(&self.server_address, &self.relay_tls, outgoing_requests, drop, handle_reply) => result,
        }
    }
}
