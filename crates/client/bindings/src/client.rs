//! The exported client. Its calls block: see `journal/bindings.md`.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use tpir_client::{ClientConfig, ClientFactory, OUTDATED_CONFIG_MESSAGE};

use crate::error::TpirError;
use crate::late_results::LateResults;
use crate::network_thread::NetworkThread;
use crate::results::{LookupReply, SearchReply};

#[derive(Default, uniffi::Record)]
pub struct ClientOptions {
    /// The time after which a lookup is refused. The default is 30,000.
    #[uniffi(default = None)]
    pub timeout_ms: Option<u32>,
    /// Waits for a result that has missed its deadline, instead of refusing with `decoding_timed_out`. Set it only if
    /// a person reads each result before any further request: the time of such a result depends on the key.
    #[uniffi(default = false)]
    pub accepts_late_results: bool,
}

/// A reader of one table. Keep one, and call it from any number of threads. `get` and `search` block.
#[derive(uniffi::Object)]
pub struct Client {
    inner: tpir_client::Client,
    network_thread: NetworkThread,
    late_results: LateResults,
}

#[uniffi::export]
impl Client {
    /// Takes the text of `client.toml`. `floor_file` is the absolute path at which the client stores the highest
    /// version that it has returned, and replaces the one in the text. Its directory must exist.
    #[uniffi::constructor(default(options = None))]
    pub fn new(config_text: &str, floor_file: &str, options: Option<ClientOptions>) -> Result<Self, TpirError> {
        if !Path::new(floor_file).is_absolute() {
            return Err(TpirError::from_usage_error(anyhow!(
                "floor_file must be an absolute path, got {floor_file:?}"
            )));
        }
        let config = toml::from_str(&tpir_files::normalize_line_endings(config_text))
            .context("invalid config_text")
            .map_err(TpirError::from_usage_error)?;
        Self::from_config(ClientConfig { floor_file: Some(floor_file.into()), ..config }, options)
    }

    /// Reads a `client.toml` file, and stores the floor in its `floor_file`.
    #[uniffi::constructor(default(options = None))]
    pub fn from_config_file(path: &str, options: Option<ClientOptions>) -> Result<Self, TpirError> {
        Self::from_config(tpir_files::load_config(path.as_ref()).map_err(TpirError::from_usage_error)?, options)
    }

    /// Privately fetches the record with `key`, from `min_version` or a later version.
    #[uniffi::method(default(min_version = 0))]
    pub fn get(&self, key: String, min_version: u64) -> Result<LookupReply, TpirError> {
        let client = self.inner.clone();
        let run_lookup = async move { Ok(client.get_converted(key, min_version, LookupReply::from_outcome).await) };
        self.network_thread.run_task(run_lookup)?.map_err(|refusal| self.late_results.convert_error(refusal.into()))
    }

    /// Privately searches the titles. The number and timing of its lookups do not depend on `term`.
    pub fn search(&self, term: String) -> Result<SearchReply, TpirError> {
        let client = self.inner.clone();
        let run_search = async move { Ok(client.search_converted(&term, SearchReply::from_results).await) };
        self.network_thread.run_task(run_search)?.map_err(|error| self.late_results.convert_error(error))
    }

    /// Returns the record of a `get` that was refused with `late_result_id`, and makes no request. It works once, within
    /// 30 s and before any later version has been returned. Its duration depends on the key.
    pub fn wait_for_record(&self, late_result_id: u64) -> Result<LookupReply, TpirError> {
        let (client, late_result) = (self.inner.clone(), self.late_results.take_result(late_result_id)?);
        self.network_thread.run_task(async move { Ok(client.wait_for_record(&late_result).await?) })
    }

    /// Like `wait_for_record`, for a `search`.
    pub fn wait_for_search(&self, late_result_id: u64) -> Result<SearchReply, TpirError> {
        let (client, late_result) = (self.inner.clone(), self.late_results.take_result(late_result_id)?);
        self.network_thread.run_task(async move { Ok(client.wait_for_search(&late_result).await?) })
    }

    /// Blocks until no request is outstanding. Call it before the process exits, which would cancel them.
    pub fn wait_until_idle(&self) -> Result<(), TpirError> {
        let client = self.inner.clone();
        self.network_thread.run_task(async move {
            client.wait_until_idle().await;
            Ok(())
        })
    }

    /// Returns the version below which this client returns no result.
    pub fn get_floor(&self) -> u64 {
        self.inner.get_floor()
    }

    /// Returns what to tell the user if the operators have changed in a way that this client cannot follow. Lookups
    /// may still succeed, with fewer operators to spare.
    pub fn get_outdated_config_notice(&self) -> Option<String> {
        self.inner.is_config_outdated().then(|| OUTDATED_CONFIG_MESSAGE.into())
    }
}

impl Client {
    fn from_config(config: ClientConfig, options: Option<ClientOptions>) -> Result<Self, TpirError> {
        let ClientOptions { timeout_ms, accepts_late_results } = options.unwrap_or_default();
        if timeout_ms == Some(0) {
            return Err(TpirError::from_usage_error(anyhow!("timeout_ms must be positive, got 0")));
        }
        let defaults = tpir_client::ClientOptions::default();
        let lookup_timeout =
            timeout_ms.map_or(defaults.lookup_timeout, |timeout| Duration::from_millis(timeout.into()));
        let factory = ClientFactory::new(&config)?;
        let options = tpir_client::ClientOptions {
            lookup_timeout,
            floor_file: config.floor_file,
            accepts_late_results,
            ..defaults
        };
        let inner = factory.create_client(Arc::new(factory.create_transport(Arc::default())), options)?;
        let network_thread = NetworkThread::start(inner.clone()).context("cannot start the network thread");
        Ok(Self {
            network_thread: network_thread.map_err(TpirError::from_usage_error)?,
            inner,
            late_results: LateResults::default(),
        })
    }
}
