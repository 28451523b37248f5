//! What one load generator sent and received.
//!
//! Every `*_us` time counts microseconds on the generator's monotonic clock from [`Header::start_unix_us`].

mod file;

use std::collections::HashMap;
use std::fmt;
use std::str::FromStr;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tpir_client::RefusalReason;

/// The first eight bytes of a value's BLAKE3 hash.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(#[serde(with = "hex")] [u8; 8]);

/// The content of a key. `None` means that the key is absent.
pub type Content = Option<Digest>;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct History {
    pub header: Header,
    /// The content at [`Header::initial_version`] of the keys that the run used. Absent keys have no entry.
    pub initial_contents: HashMap<String, Digest>,
    /// The content that another editor imports during the run, at an unknown version, for the keys that the run used.
    pub imported_contents: HashMap<String, Digest>,
    /// Each client's lookups are in order of return.
    pub lookups: Vec<Lookup>,
    /// Each key's edits are in order of submission.
    pub edits: Vec<Edit>,
    pub retries: Vec<Retry>,
    pub audits: Vec<Audit>,
    pub usage: Vec<Usage>,
    /// Intervals in which five honest operators were known to be serving below capacity.
    pub available_intervals: Vec<Interval>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Header {
    pub table_id: String,
    pub generator: GeneratorId,
    pub start_unix_us: u64,
    pub initial_version: u64,
    pub lookup_timeout_us: u64,
    /// In a trace, one connection carries both cold and warm lookups, so their bytes are not separable.
    pub is_trace: bool,
    /// The measured parts of the run, without warm-up.
    pub stages: Vec<Window>,
}

/// One of `count` generators that load a table together. Written `INDEX/COUNT`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GeneratorId {
    pub index: u32,
    pub count: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lookup {
    /// Identifies one version floor within this history.
    pub client: u64,
    pub key: String,
    pub is_cold: bool,
    pub scheduled_us: u64,
    pub started_us: u64,
    pub finished_us: u64,
    pub attempt_count: u32,
    pub outcome: LookupOutcome,
    /// From the start of a generated cold lookup's first relayed query to the reply to its last.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub relayed_queries: Option<Interval>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LookupOutcome {
    Answered { version: u64, content: Content },
    Refused { reason: String },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Edit {
    pub key: String,
    pub content: Content,
    /// The edit undoes the run's changes, and is excluded from the statistics.
    pub is_cleanup: bool,
    pub scheduled_us: u64,
    pub finished_us: u64,
    pub outcome: EditOutcome,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EditOutcome {
    Acknowledged {
        version: u64,
    },
    /// The publisher did not hold the key's last acknowledged content, which the edit named as its precondition.
    Conflict,
    Rejected {
        reason: String,
    },
    /// The edit timed out, and may have been applied.
    Unknown {
        reason: String,
    },
}

/// An acknowledged edit, sent again with the same idempotency key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Retry {
    pub key: String,
    pub original_version: u64,
    pub outcome: EditOutcome,
}

/// The content of an edited key at the publisher after the load.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Audit {
    pub key: String,
    pub version: u64,
    pub content: Content,
}

/// The resources that the generator used from `start_us` until the next sample.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub start_us: u64,
    pub cpu_us: u64,
    /// The CPU time that the hypervisor withheld from the whole host.
    #[serde(default)]
    pub stolen_cpu_us: u64,
    pub warm_bytes_up: u64,
    pub warm_bytes_down: u64,
    pub cold_bytes_up: u64,
    pub cold_bytes_down: u64,
    /// The queries sent straight to an operator. A lookup that skips or leaves its relays sends at least five.
    #[serde(default)]
    pub direct_query_count: u64,
}

/// A half-open time interval. Written `START..END` in seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Interval {
    pub start_us: u64,
    pub end_us: u64,
}

/// A named interval. Written `NAME=START..END`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    pub name: String,
    pub interval: Interval,
}

impl History {
    /// Returns whether `lookup` lies entirely within one of the available intervals.
    pub fn is_available_during(&self, lookup: &Lookup) -> bool {
        let covers =
            |interval: &Interval| interval.contains(lookup.started_us) && interval.contains(lookup.finished_us);
        self.available_intervals.iter().any(covers)
    }

    /// Removes the lookups that were refused as `decoding_timed_out`, and returns their number.
    ///
    /// On a busy host, a preemption of the decoding thread causes a few. Fails, and removes none, if there are more than five
    /// plus one in 20,000 lookups.
    pub fn remove_late_decodings(&mut self) -> anyhow::Result<usize> {
        let late_code = RefusalReason::DecodingTimedOut.get_code();
        let is_late =
            |lookup: &Lookup| matches!(&lookup.outcome, LookupOutcome::Refused { reason } if reason == late_code);
        let (late_count, lookup_count) =
            (self.lookups.iter().filter(|lookup| is_late(lookup)).count(), self.lookups.len());
        anyhow::ensure!(
            late_count <= 5 + lookup_count / 20_000,
            "{late_count} of {lookup_count} lookups were refused as {late_code}"
        );
        self.lookups.retain(|lookup| !is_late(lookup));
        Ok(late_count)
    }
}

impl Digest {
    pub fn from_value(value: &[u8]) -> Self {
        Self::from_hash(blake3::hash(value).as_bytes())
    }

    pub fn from_hash(hash: &[u8; 32]) -> Self {
        Self(std::array::from_fn(|index| hash[index]))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl Lookup {
    /// Returns the version of the answer, or `None` for a refusal.
    pub fn get_version(&self) -> Option<u64> {
        match self.outcome {
            LookupOutcome::Answered { version, .. } => Some(version),
            LookupOutcome::Refused { .. } => None,
        }
    }

    pub fn get_start_delay_us(&self) -> u64 {
        self.started_us.saturating_sub(self.scheduled_us)
    }

    pub fn get_latency_us(&self) -> u64 {
        self.finished_us.saturating_sub(self.scheduled_us)
    }
}

impl EditOutcome {
    /// Returns the acknowledged version.
    pub fn get_version(&self) -> Option<u64> {
        match *self {
            Self::Acknowledged { version } => Some(version),
            _ => None,
        }
    }
}

impl Interval {
    pub fn contains(&self, time_us: u64) -> bool {
        (self.start_us..self.end_us).contains(&time_us)
    }

    pub fn get_seconds(&self) -> f64 {
        self.end_us.saturating_sub(self.start_us) as f64 / 1e6
    }
}

impl Default for GeneratorId {
    fn default() -> Self {
        Self { index: 0, count: 1 }
    }
}

impl FromStr for GeneratorId {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (index, count) = text.split_once('/').context("expected INDEX/COUNT")?;
        let (index, count) = (index.parse()?, count.parse()?);
        ensure!(index < count, "INDEX {index} must be less than COUNT {count}");
        Ok(Self { index, count })
    }
}

impl FromStr for Interval {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (start, end) = text.split_once("..").context("expected START..END in seconds")?;
        let (start, end): (f64, f64) = (start.parse()?, end.parse()?);
        ensure!(0.0 <= start && start < end, "expected 0 <= START < END, got {start}..{end}");
        Ok(Self { start_us: (start * 1e6) as u64, end_us: (end * 1e6) as u64 })
    }
}

impl FromStr for Window {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (name, interval) = text.split_once('=').context("expected NAME=START..END")?;
        Ok(Self { name: name.to_owned(), interval: interval.parse()? })
    }
}

/// Checks that `histories` come from distinct generators of one run, so that their times are comparable.
pub(crate) fn validate_run(histories: &[History]) -> anyhow::Result<()> {
    let first = &histories.first().context("at least one history is required")?.header;
    for (index, History { header, .. }) in histories.iter().enumerate() {
        ensure!(
            (&header.table_id, header.start_unix_us, header.generator.count)
                == (&first.table_id, first.start_unix_us, first.generator.count),
            "history {} is from another run than the first: table_id, start time or generator count differs",
            index + 1
        );
        ensure!(
            histories[..index].iter().all(|other| other.header.generator != header.generator),
            "two histories have generator index {}",
            header.generator.index
        );
    }
    Ok(())
}
