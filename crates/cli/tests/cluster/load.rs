//! Continuous checked lookups and edits.

use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::Runtime;
use tokio_util::sync::CancellationToken;
use tpir_client::{ClientFactory, ClientOptions, EndpointPolicy};
use tpir_table::synthetic::generate_record;

use crate::fixture::{Fixture, SYNTHETIC_RECORD_COUNT, SYNTHETIC_VALUE_BYTES};

const REQUEST_INTERVAL: Duration = Duration::from_millis(20);

/// Runs `procedure` while warm clients, cold clients and an editor use a synthetic cluster. Panics on any refusal,
/// wrong value, failed edit or lost edit.
pub fn run_under_load(fixture: &Fixture, procedure: impl FnOnce()) {
    let stop_token = CancellationToken::new();
    std::thread::scope(|scope| {
        let _stop_on_exit = stop_token.drop_guard_ref();
        scope.spawn(|| Runtime::new().unwrap().block_on(run_lookups(fixture, &stop_token)));
        scope.spawn(|| run_edits(fixture, &stop_token));
        procedure();
    });
}

async fn run_lookups(fixture: &Fixture, stop_token: &CancellationToken) {
    let sticky_client = fixture.create_client();
    let factory = ClientFactory::new(&fixture.load_client_config()).unwrap();
    let options = ClientOptions { endpoint_policy: EndpointPolicy::Spread, ..ClientOptions::default() };
    let spread_client = factory.create_client(Arc::new(factory.create_transport(Arc::default())), options).unwrap();
    for index in (0..SYNTHETIC_RECORD_COUNT).cycle().take_while(|_| !stop_token.is_cancelled()) {
        let expected = generate_record(index, SYNTHETIC_VALUE_BYTES);
        for client in [&sticky_client, &spread_client, &fixture.create_client()] {
            assert_eq!(client.get(&expected.key).await.unwrap().record(), Some(&expected));
        }
        tokio::time::sleep(REQUEST_INTERVAL).await;
    }
}

fn run_edits(fixture: &Fixture, stop_token: &CancellationToken) {
    let keys = (0..).map(|index| format!("load-{index}")).take_while(|_| !stop_token.is_cancelled());
    let acknowledged: Vec<_> = keys.map(|key| (fixture.put_value(&key, key.as_bytes()), key)).collect();
    let (runtime, client) = (Runtime::new().unwrap(), fixture.create_client());
    for (version, key) in acknowledged {
        let outcome = runtime.block_on(client.get_with_min_version(&key, version)).unwrap();
        assert_eq!(outcome.record().map(|record| &*record.value), Some(key.as_bytes()));
    }
}
