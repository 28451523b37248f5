//! The settings of a run, which are also the flags of `tpir bench`.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Parser;
use tpir_pir::{OperatorId, OperatorSet};
use tpir_protocol::injected_faults::InjectedFaults;

use crate::history::{GeneratorId, Interval, Window};

const MAX_SECONDS: f64 = 1e6;
const MAX_RATE: f64 = 1e8;
/// A thread is about half busy at this rate of warm lookups on the reference table.
const LOOKUPS_PER_THREAD_SECOND: f64 = 900.0;
/// A cold lookup takes up to 6 ms of CPU time, which delays every other lookup of its thread. Counting it as this many
/// more warm lookups keeps a thread about a third busy.
const COLD_LOOKUP_EXTRA_COST: f64 = 15.0;

#[derive(Clone, Debug, Parser)]
#[command(about = None, long_about = None)]
pub struct LoadOptions {
    /// Lookups per second. A comma-separated list runs one stage for each rate
    #[arg(long = "rate", value_name = "N", value_delimiter = ',', value_parser = parse_rate)]
    pub rates: Vec<f64>,
    /// Measured length of each stage
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = parse_positive_seconds)]
    pub duration: Duration,
    /// Load before each stage that is checked but not measured
    #[arg(long, value_name = "SECONDS", default_value = "2", value_parser = parse_seconds)]
    pub warmup: Duration,
    /// Fraction of lookups made by a new client with no connections or state
    #[arg(long, value_name = "FRACTION", default_value = "0", value_parser = parse_fraction)]
    pub cold_share: f64,
    /// Fraction of warm lookups that keep to one endpoint of each operator, as an app does. The rest use all
    #[arg(long, value_name = "FRACTION", default_value = "0", value_parser = parse_fraction)]
    pub sticky_share: f64,
    /// Skip the configuration's relays and contact the operators
    #[arg(long = "direct")]
    pub is_direct: bool,
    /// Make every lookup as a new browser, which uses the https:// relay and browser URLs and never closes a connection
    #[arg(long = "browser", conflicts_with_all = ["cold_share", "sticky_share"])]
    pub is_browser: bool,
    /// PEM file of the CAs that issued those URLs' certificates [default: the relays' and each operator's own CA]
    #[arg(long = "browser-ca", value_name = "FILE", requires = "is_browser")]
    pub browser_ca_file: Option<PathBuf>,
    /// Instead of lookups, exchange the same connections and bytes with `tpir bench-control` on this port of each host
    #[arg(long, value_name = "PORT", requires_all = ["is_browser", "rates"], conflicts_with = "makes_visits")]
    pub control_port: Option<u16>,
    /// Precede each lookup with a search for the record's title. Rates, latencies and bytes then describe both
    #[arg(long = "visits", requires = "rates")]
    pub makes_visits: bool,
    /// Exponent of the Zipf distribution of keys; 0 is uniform
    #[arg(long, value_name = "EXPONENT", default_value = "0.99", value_parser = |text: &str| parse_bounded(text, 10.0))]
    pub zipf: f64,
    /// Use only the first N records of the publisher's listing, so that the generator starts quickly [default: all]
    #[arg(long = "max-keys", value_name = "N", requires = "rates", conflicts_with = "makes_visits")]
    pub max_key_count: Option<NonZeroUsize>,
    /// Read the table's listing from this file, or create the file. The records must not change between the runs
    #[arg(long = "listing", value_name = "FILE", conflicts_with_all = ["max_key_count", "keep_edits"])]
    pub listing_file: Option<PathBuf>,
    /// JSON Lines records that another editor imports during the run. Their keys may have the listed or the imported value
    #[arg(long = "concurrent-import", value_name = "FILE", requires = "rates")]
    pub concurrent_import_file: Option<PathBuf>,
    /// Rate of concurrent updates, inserts and deletes; 0 disables them
    #[arg(long, value_name = "N", default_value = "30000", value_parser = parse_rate)]
    pub edits_per_hour: f64,
    /// Fraction of edits that insert a record
    #[arg(long, value_name = "FRACTION", default_value = "0.15", value_parser = parse_fraction)]
    pub insert_share: f64,
    /// Do not undo the generated edits after the run
    #[arg(long)]
    pub keep_edits: bool,
    /// Time after which a lookup is refused
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = parse_positive_seconds)]
    pub lookup_timeout: Duration,
    /// Refuse results that are decoded late, as a default client does. Thousands of readers on shared cores can miss that deadline
    #[arg(long = "decoding-deadline")]
    pub has_decoding_deadline: bool,
    /// Time after which an edit's outcome is unknown
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = parse_positive_seconds)]
    pub edit_timeout: Duration,
    /// Lookup threads, each with its own connections [default: chosen from the rate]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,
    /// Warm clients on each thread. Each has its own version floor
    #[arg(long, value_name = "N", default_value = "256")]
    pub clients_per_thread: NonZeroUsize,
    /// Seed of the arrival times and keys [default: random]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Position of this generator among those that load the table together
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1", requires = "start_at")]
    pub generator: GeneratorId,
    /// Time at which the load starts, common to all generators
    #[arg(long, value_name = "UNIX_SECONDS")]
    pub start_at: Option<u32>,
    /// Fraction of the operators' replies that are delayed: in the relay, or on the direct path in the generator
    #[arg(long, value_name = "FRACTION", default_value = "0", value_parser = parse_fraction)]
    pub stall_share: f64,
    /// Delay of a stalled reply
    #[arg(long, value_name = "SECONDS", default_value = "2", value_parser = parse_seconds)]
    pub stall_duration: Duration,
    /// Operators whose answers are corrupted in the same place, as if they had lied
    #[arg(long, value_name = "IDS", value_delimiter = ',', value_parser = parse_operator)]
    pub corrupt_operators: Vec<OperatorId>,
    /// Fraction of those operators' answers that are corrupted
    #[arg(long, value_name = "FRACTION", default_value = "1", value_parser = parse_fraction)]
    pub corrupt_share: f64,
    /// Limits only the corruption to these intervals, in seconds from the start
    #[arg(long, value_name = "START..END", value_delimiter = ',')]
    pub corrupt_intervals: Vec<Interval>,
    /// Limits stalls and corruption to these intervals, in seconds from the start [default: the whole run]
    #[arg(long, value_name = "START..END", value_delimiter = ',')]
    pub fault_intervals: Vec<Interval>,
}

/// One rate of a sweep.
pub(super) struct Stage {
    pub rate: f64,
    /// Includes the warm-up.
    pub loaded: Interval,
    pub measured: Window,
}

impl Default for LoadOptions {
    fn default() -> Self {
        Self::parse_from([""])
    }
}

impl LoadOptions {
    pub(super) fn list_stages(&self) -> Vec<Stage> {
        let (warmup_us, length_us) = (self.warmup.as_micros() as u64, (self.warmup + self.duration).as_micros() as u64);
        let create_stage = |(index, &rate): (u64, &f64)| {
            let loaded = Interval { start_us: index * length_us, end_us: (index + 1) * length_us };
            let interval = Interval { start_us: loaded.start_us + warmup_us, ..loaded };
            Stage { rate, loaded, measured: Window { name: format!("rate {rate}"), interval } }
        };
        (0..).zip(&self.rates).map(create_stage).collect()
    }

    /// Returns `None` if the run injects no faults.
    pub(super) fn get_injected_faults(&self) -> Option<InjectedFaults> {
        let (stall_share, stall_duration) = (self.stall_share, self.stall_duration);
        let corrupt_operators = OperatorSet::from_iter(self.corrupt_operators.iter().copied());
        (stall_share > 0.0 || !corrupt_operators.is_empty()).then_some(InjectedFaults {
            stall_share,
            stall_duration,
            corrupt_operators,
            corrupt_share: self.corrupt_share,
        })
    }

    pub(super) fn get_peak_rate(&self) -> f64 {
        self.rates.iter().copied().fold(0.0, f64::max)
    }

    /// Busier threads need fewer system calls for each lookup, so the default is the fewest that keep up.
    pub(super) fn choose_thread_count(&self, peak_rate: f64, cold_share: f64) -> usize {
        let warm_cost = if self.makes_visits { 1.0 + tpir_search::LOOKUP_COUNT as f64 } else { 1.0 };
        let required = peak_rate * (warm_cost + COLD_LOOKUP_EXTRA_COST * cold_share) / LOOKUPS_PER_THREAD_SECOND;
        let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        self.threads.map_or((required.ceil() as usize).clamp(1, core_count), NonZeroUsize::get)
    }
}

pub fn parse_seconds(text: &str) -> Result<Duration> {
    parse_bounded(text, MAX_SECONDS).map(Duration::from_secs_f64)
}

pub fn parse_positive_seconds(text: &str) -> Result<Duration> {
    let duration = parse_seconds(text)?;
    ensure!(duration >= Duration::from_millis(1), "expected at least 0.001 seconds");
    Ok(duration)
}

pub fn parse_fraction(text: &str) -> Result<f64> {
    parse_bounded(text, 1.0)
}

pub fn parse_operator(text: &str) -> Result<OperatorId> {
    Ok(OperatorId::new(text.parse()?)?)
}

fn parse_rate(text: &str) -> Result<f64> {
    parse_bounded(text, MAX_RATE)
}

fn parse_bounded(text: &str, maximum: f64) -> Result<f64> {
    let number = text.parse()?;
    ensure!((0.0..=maximum).contains(&number), "expected a number from 0 to {maximum}");
    Ok(number)
}
