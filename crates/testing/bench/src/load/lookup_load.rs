//! Generated lookups: Poisson arrivals from warm and cold clients.

use anyhow::Result;
use rand::RngExt;
use tpir_client::{ClientOptions, EndpointPolicy};

use super::clock::generate_arrivals;
use super::query_timer::QueryTimer;
use super::worker::Worker;
use super::{Generator, ScheduledLookup};
use crate::history::Lookup;

/// Starts this worker's `1 / thread_count` of each stage's lookups.
pub(super) async fn schedule_lookups(generator: &Generator, worker: &Worker, thread_count: usize) -> Result<()> {
    let Generator { connector, options, keys, titles, control, .. } = generator;
    let mut rng = generator.create_rng(1 + worker.index as u64);
    let mut client_ids = (worker.index as u64..).step_by(thread_count);
    let mut create_warm_clients = |endpoint_policy| -> Result<Vec<_>> {
        let client_options = ClientOptions { endpoint_policy, ..ClientOptions::default() };
        let connected_client = connector.create_client(&connector.warm_traffic, client_options)?;
        Ok(client_ids.by_ref().take(options.clients_per_thread.get()).map(|id| (id, connected_client.fork())).collect())
    };
    let spread_clients = create_warm_clients(EndpointPolicy::Spread)?;
    let sticky_clients = create_warm_clients(EndpointPolicy::Sticky)?;
    for stage in options.list_stages() {
        for scheduled_us in generate_arrivals(stage.rate / thread_count as f64, stage.loaded, rng.random()) {
            if !generator.wait_until(scheduled_us).await {
                return Ok(());
            }
            let timer = QueryTimer::new(connector.clock);
            if let Some(control) = control {
                let transport = connector.create_transport(&connector.cold_traffic, timer);
                let client = client_ids.next().expect("the range is unbounded");
                let lookup = ScheduledLookup { client, key: String::new(), is_cold: true, scheduled_us };
                worker.spawn_operation(control.clone().run_exchange(
                    transport,
                    lookup,
                    connector.clock,
                    options.lookup_timeout,
                ));
                continue;
            }
            let is_cold = rng.random_bool(options.cold_share);
            let (id, client) = if is_cold {
                let id = client_ids.next().expect("the range is unbounded");
                (id, connector.create_timed_client(&connector.cold_traffic, ClientOptions::default(), timer.clone())?)
            } else {
                let warm_clients =
                    if rng.random_bool(options.sticky_share) { &sticky_clients } else { &spread_clients };
                warm_clients[rng.random_range(..warm_clients.len())].clone()
            };
            let create_lookup = |key| ScheduledLookup { client: id, key, is_cold, scheduled_us };
            match titles.choose_title(&mut rng) {
                Some((key, title)) => worker.spawn_visit(client, create_lookup(key), title),
                None => {
                    let (lookup, clock) = (create_lookup(keys.sample_lookup_key(&mut rng)), connector.clock);
                    worker.spawn_operation(async move {
                        let lookup = lookup.run_lookup(&client, clock).await;
                        Lookup { relayed_queries: timer.get_interval(), ..lookup }
                    });
                }
            }
        }
    }
    Ok(())
}
