//! Prometheus metrics. None of them identifies a reader.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;
use tpir_pir::{OPERATOR_COUNT, OperatorId, OperatorSet};
use tpir_server_runtime::Node;

const DURATION_BUCKETS_SECONDS: [f64; 10] = [0.005, 0.025, 0.05, 0.1, 0.15, 0.2, 0.25, 0.5, 1.0, 2.5];

#[derive(Clone)]
pub(crate) struct Metrics {
    queries: Family<[(&'static str, &'static str); 1], Counter>,
    samples: Family<[(&'static str, &'static str); 1], Counter>,
    suspects: Family<[(&'static str, u8); 1], Gauge>,
    pub query_duration: Histogram,
    /// In order of operator id.
    pub answer_durations: [Histogram; OPERATOR_COUNT],
    pub resends: Counter,
    pub usable_operators: Gauge,
    pub version: Gauge,
}

impl Metrics {
    pub fn register(node: &Node) -> Self {
        let answer_durations: Family<[(&'static str, u8); 1], Histogram> = node.register_metric(
            "relay_answer_duration_seconds",
            "Time from first sending a sealed query to an operator to its answer, with any resend",
            Family::new_with_constructor(|| Histogram::new(DURATION_BUCKETS_SECONDS)),
        );
        Self {
            answer_durations: std::array::from_fn(|index| {
                answer_durations.get_or_create(&[("operator", index as u8 + 1)]).clone()
            }),
            queries: node.register_metric(
                "relay_queries",
                "Readers' queries by outcome: answered, overloaded, redirected or failed",
                Family::default(),
            ),
            samples: node.register_metric(
                "relay_samples",
                "The relay's own lookups by outcome: verified, wrong or unanswered",
                Family::default(),
            ),
            suspects: node.register_metric(
                "relay_operator_suspected",
                "1 while readers are advised to avoid the operator, because it failed the audit of a wrong row",
                Family::default(),
            ),
            query_duration: node.register_metric(
                "relay_query_duration_seconds",
                "Time from receiving a reader's query to answering it",
                Histogram::new(DURATION_BUCKETS_SECONDS),
            ),
            resends: node.register_metric(
                "relay_resends",
                "Sealed queries sent to an operator again",
                Counter::default(),
            ),
            usable_operators: node.register_metric(
                "relay_usable_operators",
                "Operators that reply on a link, serve a version and have a valid announcement",
                Gauge::default(),
            ),
            version: node.register_metric("relay_version", "The version that the relay recommends", Gauge::default()),
        }
    }

    pub fn count_sample(&self, outcome: &'static str) {
        self.samples.get_or_create(&[("outcome", outcome)]).inc();
    }

    pub fn record_suspects(&self, suspects: OperatorSet) {
        for id in OperatorId::all() {
            self.suspects.get_or_create(&[("operator", id.get())]).set(suspects.contains(id).into());
        }
    }

    pub fn count_query(&self, outcome: &'static str) {
        self.queries.get_or_create(&[("outcome", outcome)]).inc();
    }
}
