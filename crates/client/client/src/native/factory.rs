//! Construction of clients from a configuration.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tpir_files::ConfigError;
use tpir_pir::OperatorId;
use tpir_transport::browser::RelayTls;
use tpir_transport::{TlsClientConfig, TlsError, Traffic};

use super::client::create_session;
use super::decoder::Decoder;
use super::floor_file::FloorFile;
use super::process_local::ProcessLocal;
use super::root_directory::RootDirectory;
use super::{Client, HttpTransport, Transport};
use crate::sans_io::{InvalidConfig, LookupOptions};
use crate::{ClientConfig, EndpointPolicy, Trust};

const DEFAULT_MAX_CONCURRENT_LOOKUPS: NonZeroUsize = NonZeroUsize::new(1024).unwrap();

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error(transparent)]
    ConfigFile(#[from] ConfigError),
    #[error(transparent)]
    InvalidConfig(#[from] InvalidConfig),
    #[error("operator {operator} has an unusable `ca_certificate_pem`")]
    Tls { operator: OperatorId, source: TlsError },
    #[error("`relay_ca_certificate_pem` is unusable")]
    RelayTls(#[source] TlsError),
    #[error("cannot read the version floor: {0}")]
    FloorStorage(String),
}

#[derive(Clone, Debug)]
pub struct ClientOptions {
    pub endpoint_policy: EndpointPolicy,
    /// See [`LookupOptions::timeout`].
    pub lookup_timeout: Duration,
    /// Where the floor is persisted, and beside it, in `<floor_file>.roots`, the root documents that the client has
    /// learned. With `None`, both last as long as the client.
    pub floor_file: Option<PathBuf>,
    /// Bounds the lookups that a client, with its clones and forks, runs at once. The default is 1,024. Further ones
    /// wait in order of arrival, without shares or requests, and the wait counts towards `lookup_timeout`.
    /// If the queue has lasted for 0.5 s and a new lookup would wait for about half of that timeout, it is refused at
    /// once with [`crate::RefusalReason::ClientOverloaded`].
    pub max_concurrent_lookups: NonZeroUsize,
    /// Waits for a record or a ranking that has missed its deadline, instead of refusing with `decoding_timed_out`,
    /// and returns records 19 ms sooner. The time of such a result depends on the key, so this is off by default. Turn it on if a person reads each
    /// result before any further request, or if no request waits for a result. See `journal/key-dependent-work.md`.
    pub accepts_late_results: bool,
}

impl Default for ClientOptions {
    fn default() -> Self {
        let lookup_timeout = LookupOptions::default().timeout;
        Self {
            endpoint_policy: EndpointPolicy::default(),
            lookup_timeout,
            floor_file: None,
            max_concurrent_lookups: DEFAULT_MAX_CONCURRENT_LOOKUPS,
            accepts_late_results: false,
        }
    }
}

/// A parsed configuration. Creating a transport or a client from it opens no connection. Its clients share the
/// threads that decode records, so a program with many clients should create them from one factory.
#[derive(Clone)]
pub struct ClientFactory {
    config: Arc<ClientConfig>,
    configured_trust: Trust,
    tls_configs: Arc<[TlsClientConfig]>,
    relay_tls: RelayTls,
    decoder: Arc<ProcessLocal<Decoder>>,
}

impl ClientFactory {
    pub fn new(config: &ClientConfig) -> Result<Self, ClientError> {
        let tls_configs = config.operators.iter().map(|operator| {
            TlsClientConfig::new(&operator.ca_certificate_pem, None)
                .map_err(|source| ClientError::Tls { operator: operator.id, source })
        });
        Ok(Self {
            tls_configs: tls_configs.collect::<Result<_, _>>()?,
            relay_tls: RelayTls::new(config.relay_ca_certificate_pem.as_deref()).map_err(ClientError::RelayTls)?,
            configured_trust: Trust::from_config(config)?,
            config: Arc::new(config.clone()),
            decoder: Arc::new(ProcessLocal::new(Decoder::default())),
        })
    }

    /// Creates a transport with no connections that adds its TCP payload bytes to `traffic`.
    pub fn create_transport(&self, traffic: Arc<Traffic>) -> HttpTransport {
        HttpTransport::new(self.configured_trust.clone(), self.tls_configs.clone(), self.relay_tls.clone(), traffic)
    }

    /// Creates a client that knows no version. It uses `options.floor_file`, not the configuration's.
    pub fn create_client(&self, transport: Arc<dyn Transport>, options: ClientOptions) -> Result<Client, ClientError> {
        let session = create_session(&self.config, options.endpoint_policy)?;
        let open_storage = |path: &PathBuf| {
            let floor_file = FloorFile::new(path.clone(), self.config.table_id)?;
            let floor = floor_file.read_version()?;
            let root_directory = RootDirectory::open(floor_file.get_path(), path, &session)?;
            Ok((floor, Some(floor_file), Some(root_directory)))
        };
        let storage = options.floor_file.as_ref().map(open_storage).transpose().map_err(ClientError::FloorStorage)?;
        let (config, decoder) = (self.config.clone(), self.decoder.clone());
        Ok(Client::from_parts(config, session, transport, storage.unwrap_or_default(), decoder, options))
    }
}
