//! The handle through which a role uses the shared server infrastructure.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use axum::Router;
use parking_lot::Mutex;
use prometheus_client::registry::{Metric, Registry};
use tokio::net::TcpSocket;
use tokio_util::sync::CancellationToken;
use tpir_pir::OperatorId;
use tpir_protocol::deployment::{Deployment, OperatorDescriptor};
use tpir_table::{ManifestVerifier, RootChain};
use tpir_transport::{HttpClient, Identity, TlsClientConfig};

use crate::certificates::Certificates;
use crate::client_limiter::ClientLimiter;
use crate::connection::HttpService;
use crate::monitoring::Monitoring;
use crate::root_state::{POLL_INTERVAL, RootSource, RootState};
use crate::server::{LinkHandler, Server, Transport, bind_listener, compute_max_connections};
use crate::trusted_proxy::TrustedProxies;
use crate::{ClientLimits, LoadController, NodeConfig, PeerIdentity, ProxyConfig, logging, signals};

/// How long open requests may take to complete after the listener has closed.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(3);

/// Between a scan server's polls of each node other than its mirror.
const SECONDARY_POLL_INTERVAL: Duration = Duration::from_secs(20);

/// A killed process keeps its listeners and file locks until the kernel has freed its memory.
const PREDECESSOR_EXIT_TIMEOUT: Duration = Duration::from_secs(5);
const ADDRESS_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns once no process listens on an address of `config`.
async fn wait_for_free_addresses(config: &NodeConfig) {
    let is_in_use = |address: SocketAddr| {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() };
        let result = socket.and_then(|socket| socket.set_reuseaddr(true).and_then(|()| socket.bind(address)));
        result.is_err_and(|error| error.kind() == ErrorKind::AddrInUse)
    };
    while config.list_listeners().into_iter().any(is_in_use) {
        tokio::time::sleep(ADDRESS_POLL_INTERVAL).await;
    }
}

/// Clones refer to the same node.
#[derive(Clone)]
pub struct Node(Arc<Shared>);

struct Shared {
    config: NodeConfig,
    deployment: Deployment,
    root: Arc<RootState>,
    certificates: Arc<Certificates>,
    monitoring: Arc<Monitoring>,
    owner_tls: TlsClientConfig,
    operator_tls: Vec<TlsClientConfig>,
    drain_token: CancellationToken,
    shutdown_token: CancellationToken,
}

impl Node {
    /// Sets up logs and signal handlers, loads the deployment file and certificates, and starts the metrics
    /// listener. `role` labels the metrics. The node is not ready until [`Node::set_readiness_check`] is called.
    pub async fn start(role: &'static str, config: &NodeConfig) -> Result<Self> {
        logging::initialize_logging(config)?;
        config.check_settings()?;
        let deployment: Deployment = tpir_files::load_toml(&config.deployment_file)?;
        let root = Arc::new(RootState::new(&deployment)?);
        let certificates = Arc::new(Certificates::load(config, &deployment, root.revocations.clone())?);
        let create_tls = |ca_certificate_pem| {
            TlsClientConfig::new(ca_certificate_pem, Some(&certificates.identity))
                .map(|tls| tls.with_revocations(&root.revocations))
        };
        let owner_tls = create_tls(&deployment.owner_ca_certificate_pem)?;
        let operator_tls = deployment
            .operators
            .iter()
            .map(|operator| create_tls(&operator.ca_certificate_pem))
            .collect::<Result<_, _>>()?;

        let shutdown_token = CancellationToken::new();
        let drain_token = shutdown_token.child_token();
        let drain_period = Duration::from_secs(config.drain_seconds.into());
        signals::spawn_signal_handler(certificates.clone(), drain_period, drain_token.clone(), shutdown_token.clone())
            .context("cannot install signal handlers")?;

        let monitoring = Arc::new(Monitoring::new(role, certificates.own_identity, drain_token.clone()));
        monitoring.registry.write().register(
            "certificate_expiry_timestamp_seconds",
            "Earliest expiry of the loaded certificates",
            certificates.expiry_timestamp.clone(),
        );
        monitoring.registry.write().register("root_serial", "Serial of the newest root document", root.serial.clone());
        // After the timeout, `bind_listener` reports the address.
        let _ = tokio::time::timeout(PREDECESSOR_EXIT_TIMEOUT, wait_for_free_addresses(config)).await;
        if let Some(address) = config.metrics_listen {
            let server = axum::serve(bind_listener(address)?, monitoring.clone().create_router());
            tokio::spawn(server.with_graceful_shutdown(shutdown_token.clone().cancelled_owned()).into_future());
        }
        let (release, commit) = (env!("CARGO_PKG_VERSION"), crate::get_build_commit());
        tracing::info!(role, identity = %certificates.own_identity, release, commit, "starting");
        let config = config.clone();
        Ok(Self(Arc::new(Shared {
            config,
            deployment,
            root,
            certificates,
            monitoring,
            owner_tls,
            operator_tls,
            drain_token,
            shutdown_token,
        })))
    }

    /// Binds the listeners and serves `router` until the shutdown token is cancelled and open requests have completed.
    pub async fn serve(&self, router: Router) -> Result<()> {
        self.serve_with_links(router, None).await
    }

    /// Like [`Self::serve`], and passes the connections of relays to `link_handler`. Without one, they are closed.
    pub async fn serve_with_links(&self, router: Router, link_handler: Option<LinkHandler>) -> Result<()> {
        self.run_server(router, link_handler, None, None).await
    }

    /// Like [`Self::serve`], and applies `limits` to each client. `proxy` names the proxies that may state a client's address.
    pub async fn serve_with_client_limits(
        &self,
        router: Router,
        limits: &ClientLimits,
        proxy: Option<&ProxyConfig>,
    ) -> Result<()> {
        self.run_server(router, None, Some(limits), proxy).await
    }

    async fn run_server(
        &self,
        router: Router,
        link_handler: Option<LinkHandler>,
        client_limits: Option<&ClientLimits>,
        proxy: Option<&ProxyConfig>,
    ) -> Result<()> {
        let Shared { config, certificates, monitoring, shutdown_token, .. } = &*self.0;
        let _cancel_on_exit = shutdown_token.clone().drop_guard();
        let router = router
            .merge(self.0.root.clone().build_router(certificates.own_identity))
            .merge(crate::build_info::build_release_router());
        let metrics = &monitoring.connection_metrics;
        let max_connections = compute_max_connections(&config.limits);
        let mut service =
            HttpService::new(router, certificates.own_identity, &config.limits, metrics, shutdown_token.clone());
        service.client_limiter = client_limits.map(|limits| ClientLimiter::new(self, limits, max_connections));
        service.proxies = proxy.map(TrustedProxies::new).transpose()?.unwrap_or_default();
        let server = Arc::new(Server::new(service, link_handler, certificates.clone(), monitoring, max_connections));
        let plaintext_listener = config.plaintext_listen.map(|address| (address, Transport::Plaintext));
        for (address, transport) in std::iter::once((config.listen, Transport::Tls)).chain(plaintext_listener) {
            let accept_loop = server.clone().accept_connections(bind_listener(address)?, transport);
            server.connection_tasks.spawn(shutdown_token.child_token().run_until_cancelled_owned(accept_loop));
        }
        if certificates.own_identity != PeerIdentity::Owner {
            tokio::spawn(shutdown_token.child_token().run_until_cancelled_owned(server.clone().monitor_link()));
        }
        tracing::info!(listen = %config.listen, "listening");

        shutdown_token.cancelled().await;
        // The check usually holds the role's state, which holds this node.
        monitoring.readiness_check.write().take();
        server.connection_tasks.close();
        if tokio::time::timeout(SHUTDOWN_TIMEOUT, server.connection_tasks.wait()).await.is_err() {
            tracing::warn!(connection_count = server.connection_tasks.len(), "connections still open at shutdown");
        }
        Ok(())
    }

    pub fn config(&self) -> &NodeConfig {
        &self.0.config
    }

    pub fn deployment(&self) -> &Deployment {
        &self.0.deployment
    }

    /// Returns the newest descriptor of this node's organisation, and not that of one which has replaced it as `operator`.
    pub fn get_own_descriptor(&self, operator: OperatorId) -> OperatorDescriptor {
        let configured = self.deployment().get_operator(operator);
        let newest = self.0.root.get_newest_deployment().get_operator(operator).clone();
        if newest.ca_certificate_pem == configured.ca_certificate_pem { newest } else { configured.clone() }
    }

    /// Follows the newest root document that this node has adopted.
    pub fn verifier(&self) -> &ManifestVerifier {
        &self.0.root.verifier
    }

    /// Returns the empty chain unless this node's root document is newer than `serial`.
    pub fn get_root_chain_after(&self, serial: u64) -> RootChain {
        self.0.root.get_chain_after(serial)
    }

    /// Keeps the newest root document in a file beside the high-water mark at `mark_path`, and learns newer ones from
    /// the publishers and mirrors. A node with a store calls it before it opens the store.
    pub fn follow_root_durably(&self, mark_path: &Path) -> Result<()> {
        self.0.root.attach_file(mark_path.with_added_extension("root"))?;
        let Deployment { publishers, operators, .. } = self.deployment();
        publishers.iter().for_each(|address| self.follow_root(PeerIdentity::Owner, self.create_owner_client(address)));
        for peer in operators {
            self.follow_root(
                PeerIdentity::Operator(peer.id),
                self.create_operator_client(peer.id, &peer.mirror_address),
            );
        }
        Ok(())
    }

    /// Adopts the root documents that `source`, a node of `party`, learns, until shutdown.
    pub fn follow_root(&self, party: PeerIdentity, source: HttpClient) {
        self.spawn_root_poll(
            RootSource { party, get_client: Arc::new(move || source.clone()) },
            POLL_INTERVAL,
            u64::MAX,
        );
    }

    /// Adopts the root documents of the mirror that `get_mirror` returns. Also polls every publisher and mirror, less
    /// often, since that mirror may be down or may be the holder of a revoked key.
    pub fn follow_root_of_mirror(&self, get_mirror: impl Fn() -> HttpClient + Send + Sync + 'static) -> Result<()> {
        let mirror = RootSource { party: self.own_identity(), get_client: Arc::new(get_mirror) };
        self.spawn_root_poll(mirror, POLL_INTERVAL, u64::MAX);
        for source in self.0.root.create_anonymous_sources()? {
            self.spawn_root_poll(
                source,
                SECONDARY_POLL_INTERVAL,
                2 * tpir_protocol::root::MAX_ROOT_MESSAGE_BYTES as u64,
            );
        }
        Ok(())
    }

    fn spawn_root_poll(&self, source: RootSource, interval: Duration, max_received_bytes: u64) {
        let poll = self.0.root.clone().follow_source(source, interval, max_received_bytes);
        tokio::spawn(self.shutdown_token().run_until_cancelled_owned(poll));
    }

    /// Unlike a clone of the node, it may be part of the state that the readiness check holds.
    pub fn get_root_state(&self) -> Arc<RootState> {
        self.0.root.clone()
    }

    /// Decides which new connections are admitted. A role that has queues of its own reports them to it.
    pub fn load_controller(&self) -> &Arc<Mutex<LoadController>> {
        &self.0.monitoring.load_controller
    }

    /// A role waits here before it sends a large reply to an anonymous client.
    pub fn egress(&self) -> &tpir_transport::Egress {
        &self.0.monitoring.egress
    }

    pub fn identity(&self) -> &Identity {
        &self.0.certificates.identity
    }

    /// The check returns whether new connections fail because the node certificate has expired. Other nodes never see the public one.
    pub fn create_expiry_check(&self) -> Box<dyn Fn() -> bool + Send + Sync> {
        let expiry_timestamp = self.0.certificates.node_expiry_timestamp.clone();
        Box::new(move || expiry_timestamp.get() < std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64)
    }

    /// The organisation that issued this node's certificate.
    pub fn own_identity(&self) -> PeerIdentity {
        self.0.certificates.own_identity
    }

    /// Returns the operator that issued this node's certificate, or an error if the owner did.
    pub fn get_operator_id(&self) -> Result<OperatorId> {
        match self.own_identity() {
            PeerIdentity::Operator(id) => Ok(id),
            other => bail!("this role needs an operator's certificate, but node.identity belongs to {other}"),
        }
    }

    /// Unlike a clone of the node, it may be part of the state that the readiness check holds.
    pub fn get_owner_tls(&self) -> TlsClientConfig {
        self.0.owner_tls.clone()
    }

    /// Returns a mutual TLS client, with its own connection, for a publisher at `address`.
    pub fn create_owner_client(&self, address: &str) -> HttpClient {
        HttpClient::new(address, &self.0.owner_tls)
    }

    /// Returns a mutual TLS client, with its own connection, for a node of `operator` at `address`.
    pub fn create_operator_client(&self, operator: OperatorId, address: &str) -> HttpClient {
        HttpClient::new(address, &self.0.operator_tls[operator.index()])
    }

    /// Returns the mutual TLS settings for the nodes of the organisation with `ca_certificate_pem`.
    pub fn create_peer_tls(&self, ca_certificate_pem: &str) -> Result<TlsClientConfig> {
        Ok(TlsClientConfig::new(ca_certificate_pem, Some(self.identity()))?.with_revocations(&self.0.root.revocations))
    }

    /// Exports `metric` as `tpir_<name>`, labelled with `role` and `operator`, and returns it.
    pub fn register_metric<M: Metric + Clone>(&self, name: &str, help: &str, metric: M) -> M {
        self.with_registry(|registry| registry.register(name, help, metric.clone()));
        metric
    }

    pub fn with_registry<T>(&self, action: impl FnOnce(&mut Registry) -> T) -> T {
        action(&mut self.0.monitoring.registry.write())
    }

    /// Sets the function that decides `/readyz`. It also runs before each scrape of `/metrics`.
    /// A node whose own key is revoked is never ready.
    pub fn set_readiness_check(&self, check: impl Fn() -> bool + Send + Sync + 'static) {
        let (certificates, revoked_gauge) =
            (self.0.certificates.clone(), self.0.monitoring.certificate_revoked.clone());
        *self.0.monitoring.readiness_check.write() = Some(Box::new(move || {
            let is_revoked = certificates.is_own_key_revoked();
            revoked_gauge.set(is_revoked.into());
            check() && !is_revoked
        }));
    }

    /// Cancelled on SIGTERM or SIGINT. The node still serves for `drain_seconds`, and should direct clients elsewhere.
    pub fn drain_token(&self) -> CancellationToken {
        self.0.drain_token.clone()
    }

    /// Cancelled when the listener closes; long polls and endless streams must then end. Cancel it to stop the node.
    pub fn shutdown_token(&self) -> CancellationToken {
        self.0.shutdown_token.clone()
    }
}
