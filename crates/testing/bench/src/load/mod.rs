//! Open-loop load: every operation starts at its scheduled time, whatever happened to earlier ones.

mod browser;
mod clients;
mod clock;
mod control;
mod control_relayed;
mod control_round;
mod edit_load;
mod edit_requests;
mod keys;
mod listing;
mod lookup_load;
pub mod options;
mod prefault;
mod query_timer;
mod reply_faults;
mod resource_monitor;
mod trace_file;
mod trace_replay;
mod usage;
mod values;
mod visits;
mod worker;

use std::collections::{HashMap, HashSet};
use std::num::NonZeroUsize;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio_util::sync::CancellationToken;
use tpir_client::{Client, ClientFactory, ClientOptions};
use tpir_editor::ApiClient;
use tpir_protocol::deployment::{ClientConfig, EditorConfig};

use self::browser::BrowserProfile;
use self::clients::{Connector, create_plain_transport};
pub use self::clients::{ScheduledLookup, TransportWrapper};
pub use self::clock::Clock;
use self::control::Control;
use self::edit_load::EditLoad;
use self::edit_requests::{SubmittedEdit, audit_keys, retry_edits};
use self::keys::KeySpace;
use self::listing::Listing;
pub use self::options::LoadOptions;
use self::reply_faults::check_fault_support;
pub use self::reply_faults::{flip_random_bit, modify_answer};
use self::resource_monitor::ResourceMonitor;
pub use self::trace_file::Trace;
use self::values::ValueSource;
use self::visits::TitleSample;
use self::worker::{Worker, run_workers};
use crate::history::{Digest, Header, History, Interval, Lookup, Window};

/// The load generator of one run.
pub struct Generator {
    options: Arc<LoadOptions>,
    connector: Connector,
    api: ApiClient,
    keys: KeySpace,
    values: ValueSource,
    titles: TitleSample,
    /// The records that another editor imports during the run.
    imported_contents: HashMap<String, Digest>,
    /// Present if the run is a control.
    control: Option<Arc<Control>>,
    table_id: String,
    seed: u64,
    stop_token: CancellationToken,
}

impl Generator {
    /// Lists the table, waits until operators serve the listed version, and starts the clock.
    pub async fn prepare(
        client_config: &ClientConfig,
        editor_config: &EditorConfig,
        mut options: LoadOptions,
        wrapper: Option<TransportWrapper>,
    ) -> Result<Arc<Self>> {
        let client_config =
            &if options.is_direct { client_config.clone().without_relays() } else { client_config.clone() };
        let factory = ClientFactory::new(client_config)?;
        let mut browser_profile = None;
        if options.is_browser {
            options.cold_share = 1.0;
            browser_profile =
                Some(BrowserProfile::probe_servers(client_config, options.browser_ca_file.as_deref()).await?);
        }
        if let Some(faults) = options.get_injected_faults() {
            let transport = create_plain_transport(&factory, browser_profile.as_ref(), Arc::default());
            try_join_all(client_config.relay_urls.iter().map(|url| check_fault_support(&*transport, url, &faults)))
                .await?;
        }
        let api = ApiClient::new(editor_config)?.with_timeout(options.edit_timeout);
        let max_key_count = options.max_key_count.map_or(usize::MAX, NonZeroUsize::get);
        let table_id = client_config.table_id.to_string();
        let listing = match &options.listing_file {
            Some(path) => Listing::load_or_fetch(&api, &table_id, path).await,
            None => Listing::fetch(&api, &table_id, max_key_count).await,
        };
        let keys = KeySpace::new(listing.context("cannot list the table's keys")?, options.zipf);
        let values = ValueSource::fetch_samples(&api, &keys).await.context("cannot read sample records")?;
        let imported_contents = options.concurrent_import_file.as_deref().map(trace_file::load_table).transpose()?;
        let seed = options.seed.unwrap_or_else(rand::random);
        let mut titles = TitleSample::default();
        if options.makes_visits {
            titles = TitleSample::fetch_titles(&api, &keys, &mut SmallRng::seed_from_u64(seed)).await?;
        }

        let probe_options = ClientOptions { lookup_timeout: options.lookup_timeout, ..ClientOptions::default() };
        let probe = factory.create_client(Arc::new(factory.create_transport(Arc::default())), probe_options)?;
        // A refusal is no error here: measuring a cluster that refuses is a valid run.
        _ = probe.get_with_min_version("absent", keys.initial_version).await;

        let mut control = None;
        if let Some(port) = options.control_port {
            let (profile, control_plan) = Control::prepare(client_config, &factory, &options, port).await?;
            (browser_profile, control, options.edits_per_hour) = (Some(profile), Some(Arc::new(control_plan)), 0.0);
        }

        prefault::prefault_heap(&options);
        let (clock, options) = (Clock::new(options.start_at)?, Arc::new(options));
        let (warm_traffic, cold_traffic) = Default::default();
        let stop_token = CancellationToken::new();
        let resource_monitor = ResourceMonitor::new(stop_token.clone());
        Ok(Arc::new(Self {
            connector: Connector {
                factory,
                browser_profile,
                resource_monitor,
                options: options.clone(),
                clock,
                wrapper,
                warm_traffic,
                cold_traffic,
            },
            table_id,
            seed,
            stop_token,
            options,
            api,
            keys,
            values,
            titles,
            imported_contents: imported_contents.unwrap_or_default(),
            control,
        }))
    }

    pub fn clock(&self) -> Clock {
        self.connector.clock
    }

    /// Cancelling this token ends the load early. Operations in flight finish, and the history is complete.
    pub fn stop_token(&self) -> &CancellationToken {
        &self.stop_token
    }

    /// Returns a new client that is instrumented like the generator's cold clients.
    pub fn create_cold_client(&self, options: ClientOptions) -> Result<Client> {
        self.connector.create_client(&self.connector.cold_traffic, options)
    }

    /// Runs one stage for each rate in the options. Fails if the generator runs out of file descriptors or ports.
    pub async fn run_stages(self: &Arc<Self>) -> Result<History> {
        let (generator, options, stages) = (self.clone(), &self.options, self.options.list_stages());
        let end_us = stages.last().context("at least one rate is required")?.loaded.end_us;
        let thread_count = options.choose_thread_count(options.get_peak_rate(), options.cold_share);
        let lookups = run_workers(thread_count, self.clock(), async move |worker: &Worker| {
            lookup_load::schedule_lookups(&generator, worker, thread_count).await
        });
        let mut edit_load = EditLoad::new(self);
        let edits = edit_load.submit_edits(Interval { start_us: 0, end_us });
        let wait_for_stop = async { if self.wait_until(end_us).await { end_us } else { self.clock().get_time_us() } };
        let (history, stop_us) = tokio::join!(self.record_history(end_us, lookups, edits), wait_for_stop);

        let mut history = history?;
        for mut window in
            stages.into_iter().map(|stage| stage.measured).filter(|window| window.interval.start_us < stop_us)
        {
            window.interval.end_us = window.interval.end_us.min(stop_us);
            history.header.stages.push(window);
        }
        // Without audits, either nothing changed or the publisher is unreachable.
        if !options.keep_edits && !history.audits.is_empty() {
            history.edits.extend(edit_load.undo_edits().await);
        }
        self.connector.resource_monitor.check_resources().map(|()| history)
    }

    /// Replays `trace`. Its edits stay in the table.
    pub async fn replay_trace(self: &Arc<Self>, trace: Trace) -> Result<History> {
        let (peak_rate, cold_share) = trace.estimate_load();
        let thread_count = self.options.choose_thread_count(peak_rate, cold_share);
        let (generator, trace) = (self.clone(), Arc::new(trace));
        let worker_trace = trace.clone();
        let lookups = run_workers(thread_count, self.clock(), async move |worker: &Worker| {
            worker_trace.replay_lookups(&generator, worker, thread_count).await
        });
        let mut history = self.record_history(u64::MAX, lookups, async { Ok(trace.replay_edits(self).await) }).await?;

        let lookup_times = history.lookups.iter().map(|lookup| lookup.finished_us);
        let last_us = lookup_times.chain(history.edits.iter().map(|edit| edit.scheduled_us)).max().unwrap_or(0);
        history.usage.iter_mut().for_each(|usage| usage.start_us = usage.start_us.min(last_us));
        history.header.stages =
            vec![Window { name: "trace".into(), interval: Interval { start_us: 0, end_us: last_us + 1 } }];
        history.header.is_trace = true;
        if let Some(table) = &trace.table {
            // An earlier replay has changed the keys that the trace edits, so those start from the listing.
            let edited_keys: HashSet<_> = trace.edits.iter().map(|(_, operation)| &operation.key).collect();
            for key in trace.lookups.iter().map(|lookup| &lookup.key).filter(|key| !edited_keys.contains(key)) {
                match table.get(key) {
                    Some(&digest) => history.initial_contents.insert(key.clone(), digest),
                    None => history.initial_contents.remove(key),
                };
            }
        }
        self.connector.resource_monitor.check_resources().map(|()| history)
    }

    /// Runs `lookups` and `edits` concurrently, then retries and audits the edits. The caller sets the stages.
    async fn record_history(
        &self,
        end_us: u64,
        lookups: impl Future<Output = Result<Vec<Lookup>>>,
        edits: impl Future<Output = Result<Vec<SubmittedEdit>>>,
    ) -> Result<History> {
        let lookups_finished = CancellationToken::new();
        let lookups = async {
            let _guard = lookups_finished.drop_guard_ref();
            lookups.await
        };
        let usage = usage::sample_usage(&self.connector, end_us, &lookups_finished);
        let (lookups, submitted, usage) = tokio::join!(lookups, edits, usage);
        let (lookups, submitted) = (lookups?, submitted?);

        // A run that ends with the publisher down is still a result. Its verdict shows 0 audited keys.
        let audits = audit_keys(&self.api, &submitted).await.unwrap_or_default();
        let retries = if audits.is_empty() { Vec::new() } else { retry_edits(&self.api, &submitted).await };
        let edits: Vec<_> = submitted.into_iter().map(|submitted| submitted.edit).collect();

        let used_keys: HashSet<_> =
            lookups.iter().map(|lookup| &lookup.key).chain(edits.iter().map(|edit| &edit.key)).collect();
        let used_records = self.keys.records.iter().filter(|record| used_keys.contains(&record.key));
        let initial_contents = used_records.map(|record| (record.key.clone(), record.digest)).collect();
        let imported_contents =
            (used_keys.iter()).filter_map(|&key| Some((key.clone(), *self.imported_contents.get(key)?))).collect();
        let header = Header {
            table_id: self.table_id.clone(),
            generator: self.options.generator,
            start_unix_us: self.clock().start_unix_us,
            initial_version: self.keys.initial_version,
            lookup_timeout_us: self.options.lookup_timeout.as_micros() as u64,
            ..Header::default()
        };
        Ok(History {
            header,
            initial_contents,
            imported_contents,
            lookups,
            edits,
            retries,
            audits,
            usage,
            available_intervals: Vec::new(),
        })
    }

    /// Sleeps until `time_us`. Returns false if the run was stopped first.
    async fn wait_until(&self, time_us: u64) -> bool {
        self.stop_token.run_until_cancelled(self.clock().sleep_until(time_us)).await.is_some()
    }

    /// Returns a random generator that differs for each generator index and `stream_index`.
    fn create_rng(&self, stream_index: u64) -> SmallRng {
        let words = [self.seed, self.options.generator.index.into(), stream_index].map(u64::to_le_bytes);
        SmallRng::from_seed(blake3::hash(words.as_flattened()).into())
    }
}
