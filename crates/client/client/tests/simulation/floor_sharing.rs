//! Operations of the tokio driver that share a floor, in memory or in a file.

use std::cell::RefCell;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tpir_client::{Client, ClientOptions};
use tpir_table::{INDEX_KEY_PREFIX, MatrixId};

use crate::driver::{Response, SentRequest};
use crate::operator::{QUERY_LATENCY, ROUND_TRIP, Server, respond_honestly};
use crate::table::{Table, format_title};
use crate::transport::SimulatedTransport;

fn create_options(floor_file: PathBuf) -> ClientOptions {
    ClientOptions { floor_file: Some(floor_file), ..ClientOptions::default() }
}

fn create_client(floor_file: PathBuf) -> Client {
    SimulatedTransport::new(respond_honestly).create_client(create_options(floor_file))
}

fn get_query_matrix(request: &SentRequest) -> Option<MatrixId> {
    Some(request.decode_query()?.matrix)
}

#[cfg(unix)]
#[tokio::test(start_paused = true)]
async fn dangling_links_lead_to_one_floor_file_and_are_kept() {
    let directory = tempfile::tempdir().unwrap();
    let [outer_link, inner_link, target] = ["outer", "inner", "state/floor"].map(|name| directory.path().join(name));
    std::os::unix::fs::symlink(&inner_link, &outer_link).unwrap();
    std::os::unix::fs::symlink("state/floor", &inner_link).unwrap();
    let version = create_client(outer_link.clone()).get("key-1").await.unwrap().version();
    assert_eq!(create_client(target).get_floor(), version);
    assert!(outer_link.is_symlink() && inner_link.is_symlink());
}

#[tokio::test(start_paused = true)]
async fn lookup_that_another_process_overtakes_while_its_row_is_parsed_is_repeated() {
    let directory = tempfile::tempdir().unwrap();
    let [transport, other_transport] = [(); 2].map(|()| SimulatedTransport::new(respond_honestly));
    let [client, other_client] = [&transport, &other_transport]
        .map(|transport| transport.create_client(create_options(directory.path().join("floor"))));
    let mut suspended_lookup = Box::pin(client.get("key-1"));
    while transport.get_age() < ROUND_TRIP + QUERY_LATENCY + Duration::from_millis(10) {
        sleep(Duration::from_millis(1)).await;
        assert!(futures::poll!(&mut suspended_lookup).is_pending());
    }
    sleep(Duration::from_secs(4)).await;
    let later_version = other_client.get("key-1").await.unwrap().version();
    assert!(suspended_lookup.await.unwrap().version() >= later_version);
}

/// The first request gets no reply, so an operation waits for it until the end of a 250 ms interval.
fn create_transport_with_outstanding_request() -> Arc<SimulatedTransport> {
    let mut is_first = true;
    SimulatedTransport::new(
        move |request| if std::mem::take(&mut is_first) { Response::SILENCE } else { respond_honestly(request) },
    )
}

#[tokio::test(start_paused = true)]
async fn row_that_another_process_overtakes_during_the_wait_before_a_close_is_fetched_again() {
    let directory = tempfile::tempdir().unwrap();
    let [client, other_client] =
        [create_transport_with_outstanding_request(), SimulatedTransport::new(respond_honestly)]
            .map(|transport| transport.create_client(create_options(directory.path().join("floor"))));
    let mut suspended_lookup = Box::pin(client.fetch_row_before_close("key-1", 0));
    assert!(timeout(Duration::from_millis(248), &mut suspended_lookup).await.is_err());
    sleep(Duration::from_secs(4)).await;
    let later_version = other_client.get("key-1").await.unwrap().version();
    assert!(suspended_lookup.await.unwrap().find_record().unwrap().version() >= later_version);
}

#[tokio::test(start_paused = true)]
async fn search_before_a_close_ends_with_an_interval_and_checks_the_floor_last() {
    let transport = create_transport_with_outstanding_request();
    let (client, term) = (transport.create_client(ClientOptions::default()), format_title(0));
    let mut search = Box::pin(client.fetch_search_before_close(&term));
    let result = loop {
        assert_eq!(client.get_floor(), 0);
        if let Ok(result) = timeout(Duration::from_millis(1), &mut search).await {
            break result;
        }
    };
    assert!(result.is_ok() && client.get_floor() > 0);
    assert_eq!(transport.get_age().as_millis() % 250, 0);
}

#[tokio::test(start_paused = true)]
async fn searches_beside_faster_lookups_return_in_order_and_do_not_restart() {
    const SEARCH_COUNT: usize = 4;
    let transport = SimulatedTransport::new(respond_with_slow_searches);
    let (client, versions) = (transport.create_client(ClientOptions::default()), RefCell::new(Vec::new()));
    let list_search_versions = || {
        let requests = transport.sent_requests.lock();
        let queries = requests.iter().filter_map(SentRequest::decode_query);
        Vec::from_iter(queries.filter(|query| query.matrix == MatrixId::Index).map(|query| query.version))
    };
    let run_searches = async {
        for _ in 0..SEARCH_COUNT {
            client.search(&format_title(0)).await.unwrap();
            versions.borrow_mut().push(*list_search_versions().last().unwrap());
        }
    };
    let run_lookups = async {
        loop {
            let version = client.get("key-1").await.unwrap().version();
            versions.borrow_mut().push(version);
        }
    };
    tokio::select! { () = run_searches => {}, () = run_lookups => {} }
    assert!(versions.borrow().is_sorted() && versions.borrow().len() > SEARCH_COUNT + 2, "{versions:?}");
    assert_eq!(list_search_versions().len(), SEARCH_COUNT * 4 * 5);
}

#[tokio::test(start_paused = true)]
async fn search_that_is_no_longer_polled_delays_a_lookup_only_briefly_and_then_restarts() {
    let transport =
        SimulatedTransport::new(|request| Server { table: Table::Titled, ..Server::default() }.handle_request(request));
    let (client, title) = (transport.create_client(ClientOptions::default()), format_title(0));
    let mut suspended_search = Box::pin(client.search(&title));
    while !transport.sent_requests.lock().iter().any(SentRequest::is_query) {
        sleep(Duration::from_millis(1)).await;
        assert!(futures::poll!(&mut suspended_search).is_pending());
    }
    let suspended_at = transport.get_age();
    let first_version = transport.list_query_versions()[0];
    let version = client.get_with_min_version("key-1", first_version + 1).await.unwrap().version();
    assert!(transport.get_age() < suspended_at + Duration::from_secs(1));
    assert_eq!(suspended_search.await.unwrap().hits[0].title, title);
    let requests = transport.sent_requests.lock();
    let last_query = requests.iter().rev().find_map(SentRequest::decode_query).unwrap();
    assert!(last_query.matrix == MatrixId::Index && last_query.version >= version);
}

#[tokio::test(start_paused = true)]
async fn deadline_grows_equally_for_every_key_after_repeated_suspensions_but_not_after_one() {
    for (suspension_count, expected_delay_ms) in [(1, 20), (3, 20 + 10 * 55)] {
        for key in ["key-7", "absent"] {
            let latency = Duration::from_millis(500);
            let transport = SimulatedTransport::new(move |request| match request.is_query() {
                true => respond_honestly(request).with_delay(latency),
                false => respond_honestly(request),
            });
            let client = transport.create_client(ClientOptions::default());
            let lookup = tokio::spawn(async move { client.get(key).await });
            sleep(2 * ROUND_TRIP + Duration::from_millis(1)).await;
            for _ in 0..suspension_count {
                tokio::time::advance(Duration::from_millis(59)).await;
                sleep(Duration::from_millis(1)).await;
            }
            lookup.await.unwrap().unwrap();
            assert_eq!((transport.get_age() - ROUND_TRIP - latency).as_millis(), expected_delay_ms, "{key}");
        }
    }
}

/// The clock jumps while no task runs, as it does between two calls of `block_on`.
#[tokio::test(start_paused = true)]
async fn pauses_between_lookups_do_not_lengthen_the_deadline() {
    let client = SimulatedTransport::new(respond_honestly).create_client(ClientOptions::default());
    for _ in 0..6 {
        let started_at = Instant::now();
        client.get("key-1").await.unwrap();
        assert!(started_at.elapsed() < Duration::from_millis(500), "{:?}", started_at.elapsed());
        tokio::time::advance(Duration::from_millis(200)).await;
    }
}

/// Index queries take four times as long as the interval between versions.
fn respond_with_slow_searches(request: &SentRequest) -> Response {
    let response = Server { table: Table::Titled, ..Server::default() }.handle_request(request);
    let is_slow = get_query_matrix(request) == Some(MatrixId::Index);
    if is_slow { response.with_delay(Duration::from_millis(800)) } else { response }
}

/// Runs `task` with a client and its transport, while another client of its floor file makes lookups. Returns the
/// output and that client's floor.
async fn run_beside_other_process<T>(
    exchanges_reservations: bool,
    task: impl AsyncFnOnce(Client, Arc<SimulatedTransport>) -> T,
) -> (T, u64) {
    let directory = tempfile::tempdir().unwrap();
    if !exchanges_reservations {
        std::fs::write(directory.path().join("floor.reservations"), "").unwrap();
    }
    let [transport, other_transport] = [(); 2].map(|()| SimulatedTransport::new(respond_with_slow_searches));
    let [client, other_client] = [&transport, &other_transport]
        .map(|transport| transport.create_client(create_options(directory.path().join("floor"))));
    let run_lookups = async {
        loop {
            other_client.get("key-1").await.unwrap();
        }
    };
    tokio::select! { output = task(client, transport) => (output, other_client.get_floor()), never = run_lookups => never }
}

#[tokio::test(start_paused = true)]
async fn lookups_do_not_wait_for_searches_while_another_process_overtakes_them() {
    let run_operations = async |client: Client, _| {
        let run_searches = async {
            loop {
                client.search(&format_title(0)).await.unwrap();
            }
        };
        let run_lookups = async {
            for _ in 0..20 {
                client.get("key-1").await.unwrap();
            }
        };
        tokio::select! { () = run_searches => {}, () = run_lookups => {} }
    };
    let started_at = Instant::now();
    run_beside_other_process(false, run_operations).await;
    assert!(started_at.elapsed() < Duration::from_secs(8), "{:?}", started_at.elapsed());
}

#[tokio::test(start_paused = true)]
async fn search_returns_in_order_with_the_lookups_of_another_process() {
    let run_search = async |client: Client, transport: Arc<SimulatedTransport>| {
        client.search(&format_title(0)).await.unwrap();
        transport.sent_requests.lock().iter().rev().find_map(SentRequest::decode_query).unwrap().version
    };
    let (search_version, other_floor) = run_beside_other_process(true, run_search).await;
    assert!(search_version >= other_floor && other_floor > 0, "{search_version}, {other_floor}");
}

/// Returns the version of two slow rounds.
async fn read_slow_group(client: &Client) -> u64 {
    let read = client.read_at_one_version(async |reader| {
        reader.fetch_rows(&[[INDEX_KEY_PREFIX, 1]]).await?;
        reader.fetch_rows(&[[INDEX_KEY_PREFIX, 2]]).await
    });
    read.await.unwrap()[0].version()
}

#[tokio::test(start_paused = true)]
async fn group_returns_in_order_with_the_lookups_of_its_client_and_of_another_process() {
    let client = SimulatedTransport::new(respond_with_slow_searches).create_client(ClientOptions::default());
    let run_lookups = async {
        loop {
            client.get("key-1").await.unwrap();
        }
    };
    let version = tokio::select! { version = read_slow_group(&client) => version, never = run_lookups => never };
    assert_eq!(version, client.get_floor());
    let (version, other_floor) = run_beside_other_process(true, async |client, _| read_slow_group(&client).await).await;
    assert!(version >= other_floor && other_floor > 0, "{version}, {other_floor}");
}

#[tokio::test(start_paused = true)]
async fn slow_lookups_succeed_beside_a_faster_process() {
    let directory = tempfile::tempdir().unwrap();
    let transport = SimulatedTransport::new(|request| respond_honestly(request).with_delay(Duration::from_millis(600)));
    let client = transport.create_client(create_options(directory.path().join("floor")));
    let other_client = create_client(directory.path().join("floor"));
    let run_slow_lookup = async |index: u32| {
        sleep(Duration::from_millis(100) * index).await;
        assert!(client.get("key-1").await.unwrap().version() >= other_client.get_floor());
    };
    let run_lookups = async {
        loop {
            other_client.get("key-1").await.unwrap();
        }
    };
    tokio::select! { _ = futures::future::join_all((0..60).map(run_slow_lookup)) => {}, () = run_lookups => {} }
}
