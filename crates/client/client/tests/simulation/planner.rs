//! Searches under a driver that decides whether the choice of keys meets its deadline.

use std::collections::VecDeque;
use std::time::Duration;

use tpir_client::sans_io::{Floor, LookupOptions, PlannerStep, Reader, Session, TitleSearch};
use tpir_client::{EndpointPolicy, RefusalReason, SearchError, SearchResults};
use tpir_protocol::lookup::{QUERY_PATH, Refusal};

use crate::driver::{Response, START_TIME, SentRequest};
use crate::operator::Server;
use crate::table::{Table, create_config, format_title};

struct SearchRun {
    result: Result<SearchResults, SearchError>,
    /// The time, endpoint, path and length of each request.
    trace: Vec<(Duration, String, &'static str, usize)>,
    choice_count: u32,
}

fn run_search(term: &str, is_late: bool, respond: impl Fn(&SentRequest) -> Response) -> SearchRun {
    let session = Session::new(&create_config(), EndpointPolicy::Sticky).unwrap();
    let timeout = LookupOptions::default().timeout;
    let mut planner =
        Reader { session, floor: Floor::default(), timeout, generate_seed: || [1; 32] }.start_search(START_TIME);
    let (mut now, mut replies, mut trace, mut choice_count) = (START_TIME, VecDeque::new(), Vec::new(), 0);
    let result = loop {
        match planner.poll(now) {
            PlannerStep::Send(exchange) => {
                let request = exchange.get_request();
                let (operator, endpoint, body) = (request.operator, request.endpoint.to_string(), request.body.clone());
                trace.push((now, endpoint.clone(), request.path, body.len()));
                let response = respond(&SentRequest {
                    time: now,
                    operator,
                    endpoint,
                    path: request.path.into(),
                    body,
                    new_reader_id: None,
                });
                let time = now + response.delay;
                replies
                    .insert(replies.partition_point(|(other, _, _)| *other <= time), (time, exchange, response.body));
            }
            PlannerStep::WaitUntil(wake_time) => match replies.pop_front_if(|(time, _, _)| *time <= wake_time) {
                Some((time, exchange, body)) => {
                    now = time;
                    planner.handle_event(exchange.finish(body.map(Into::into), now));
                }
                None => now = wake_time,
            },
            PlannerStep::SendToRelay(_) => panic!("the session has no relays"),
            PlannerStep::PersistFloor(_) => {}
            PlannerStep::Refuse(refusal) => break Err(refusal.into()),
            PlannerStep::FindRecord(_) | PlannerStep::Return => panic!("a search ranks titles before it returns"),
            PlannerStep::ChooseKeys { public_page } => {
                choice_count += 1;
                let keys = TitleSearch::new(public_page).unwrap().choose_keys(term);
                planner.handle_keys((!is_late).then_some(keys), now);
            }
            PlannerStep::RankTitles { public_page, rows } => {
                break TitleSearch::new(public_page).unwrap().rank_titles(term, rows);
            }
        }
    };
    SearchRun { result, trace, choice_count }
}

/// The table stays at one version, so its vocabulary does too.
fn respond_at_start(refusal: Option<Refusal>, request: &SentRequest) -> Response {
    let server = Server { table: Table::Titled, refusal, ..Server::default() };
    server.handle_request(&SentRequest { time: START_TIME, ..request.clone() })
}

#[test]
fn late_keys_cause_the_same_traffic_and_a_local_refusal() {
    let title = format_title(7);
    let [timely, late] =
        [false, true].map(|is_late| run_search(&title, is_late, |request| respond_at_start(None, request)));
    assert_eq!(timely.trace, late.trace);
    assert_eq!(late.trace.iter().filter(|(_, _, path, _)| *path == QUERY_PATH).count(), 4 * 5);
    assert_eq!(timely.result.unwrap().hits[0].title, title);
    assert!(
        matches!(late.result, Err(SearchError::Refused(refusal)) if refusal.reason == RefusalReason::DecodingTimedOut)
    );
}

#[test]
fn liars_that_claim_expiry_do_not_repeat_the_choice_of_keys() {
    let (title, lie_duration) = (format_title(7), Duration::from_secs(2));
    let run = run_search(&title, false, |request| {
        let is_lying = request.is_query() && request.operator.get() <= 3 && request.time < START_TIME + lie_duration;
        respond_at_start(is_lying.then_some(Refusal::VersionExpired), request)
    });
    assert_eq!(run.result.unwrap().hits[0].title, title);
    assert!(run.trace.last().unwrap().0 >= START_TIME + lie_duration);
    assert_eq!(run.choice_count, 1);
}
