//! `tpir plan`: the hardware that each operator and the relays need, and the monthly egress.

use std::collections::HashMap;
use std::num::{NonZeroU32, NonZeroU64};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use tpir_device::DeviceName;
use tpir_editor::{TableFile, TableFileArgs};
use tpir_kernel::Kernel;
use tpir_table::{Dictionary, Geometry, MAX_VALUE_BYTES, MatrixSize, Record};

use crate::capacity::{
    DIRECTORY_BYTES_PER_ROW, Faults, MonthlyEgress, Plan, RelayPlan, Requirements, Volume, compute_monthly_egress,
    compute_plan, compute_relay_plan, estimate_index_size, estimate_table_size, list_senders, measure_device,
    measure_scan_rate,
};
use crate::output::{format_optional, print_table};

/// Batch sizes that differ by less than this share one measurement.
const BATCH_PRECISION: usize = 32;

#[derive(clap::Args)]
pub struct Arguments {
    /// Number of records in the table.
    #[arg(long = "records", value_name = "COUNT")]
    record_count: NonZeroU64,
    /// Mean size of a record's value and title, which are taken to be incompressible.
    #[arg(long, value_name = "BYTES", required_unless_present = "sample", conflicts_with = "sample")]
    record_bytes: Option<u32>,
    /// A table file with typical records, from which their compressed size is estimated.
    #[arg(long, value_name = "FILE")]
    sample: Option<PathBuf>,
    /// Peak lookups per second.
    #[arg(long, value_name = "N")]
    rate: NonZeroU32,
    /// Peak searches per second, in addition to the lookups.
    #[arg(long, value_name = "N", default_value_t = 0)]
    search_rate: u32,
    /// Lookups per second averaged over a month, for the egress. Searches scale in proportion [default: the peak].
    #[arg(long, value_name = "N", value_parser = parse_non_negative, allow_negative_numbers = true)]
    mean_rate: Option<f64>,
    /// The price of a gigabyte (10^9 bytes) of egress, in any currency.
    #[arg(long, value_name = "PER_GB", value_parser = parse_non_negative, allow_negative_numbers = true)]
    egress_price: Option<f64>,
    /// The fraction of lookups by new readers, which need connections and the directory.
    #[arg(long, value_name = "F", default_value_t = 1.0)]
    cold_share: f64,
    /// Size for two operators that are down or avoided, instead of two whose lies nobody has reported.
    #[arg(long)]
    no_liars: bool,
    /// Mean size of a key.
    #[arg(long, value_name = "BYTES", default_value_t = 11)]
    key_bytes: u32,
    /// Cores of each scan host and relay host, of the same type as this machine's.
    #[arg(long = "host-cores", value_name = "COUNT", default_value = "8")]
    host_core_count: NonZeroU32,
    /// Memory of each scan host.
    #[arg(long, value_name = "GB", default_value = "32")]
    host_memory_gb: NonZeroU32,
    /// Traffic that occupies one core with TLS and the network stack. Use about 100 for a user-space network tunnel.
    #[arg(long, value_name = "MB_PER_SECOND", default_value = "1000")]
    network_per_core: NonZeroU32,
    /// The scan kernel [default: the fastest that the CPU supports].
    #[arg(long)]
    kernel: Option<Kernel>,
    /// Where to scan: auto (the CPU), cpu, or a GPU such as cuda:0. Every scan host is taken to have one like it.
    #[arg(long, default_value_t)]
    device: DeviceName,
    /// Print the plan as JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten, next_help_heading = "Sample file")]
    file_options: TableFileArgs,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let peak_rate = f64::from(arguments.rate.get());
    let mean_rate = arguments.mean_rate.unwrap_or(peak_rate);
    ensure!(mean_rate <= peak_rate, "--mean-rate {mean_rate} exceeds the peak, --rate {peak_rate}");
    let record_count = arguments.record_count.get();
    let (size, dictionary_bytes) = match &arguments.sample {
        Some(path) => estimate_table_size(&read_samples(path, &arguments.file_options)?, record_count)?,
        None => (
            MatrixSize::from_uniform_records(record_count, arguments.key_bytes, arguments.record_bytes.unwrap_or(0)),
            0,
        ),
    };
    let geometry = Geometry::choose(size, None)?;
    let device = arguments.device.open().with_context(|| format!("cannot use --device {}", arguments.device))?;
    let requirements = Requirements {
        geometry,
        metadata_bytes: geometry.row_count() as f64 * DIRECTORY_BYTES_PER_ROW + dictionary_bytes as f64,
        cold_share: arguments.cold_share,
        searches_per_second: arguments.search_rate.into(),
        index_geometry: Geometry::choose(estimate_index_size(record_count), None)?,
        faults: if arguments.no_liars { Faults::TwoDown } else { Faults::TwoLiars },
        is_relayed: false,
        lookups_per_second: peak_rate,
        host_core_count: arguments.host_core_count.get(),
        host_memory_bytes: f64::from(arguments.host_memory_gb.get()) * 1e9,
        network_bytes_per_core_second: f64::from(arguments.network_per_core.get()) * 1e6,
        device: device.as_deref().map(|device| measure_device(device, geometry)).transpose()?,
    };
    let kernel = arguments.kernel.unwrap_or_else(Kernel::detect);
    let mut scan_rates = HashMap::new();
    let mut compute_plan_for = |faults, is_relayed| {
        compute_plan(Requirements { faults, is_relayed, ..requirements }, |block_count, batch_size| {
            let measure = || measure_scan_rate(kernel, block_count, batch_size);
            *scan_rates.entry((block_count, batch_size.div_ceil(BATCH_PRECISION))).or_insert_with(measure)
        })
    };
    let plan = compute_plan_for(requirements.faults, false)?;
    let (two_down, no_faults) = (compute_plan_for(Faults::TwoDown, false)?, compute_plan_for(Faults::None, false)?);
    let (relayed_plan, relays) = (compute_plan_for(requirements.faults, true)?, compute_relay_plan(requirements));
    let [egress, relayed_egress] =
        [list_senders(&no_faults, None), list_senders(&compute_plan_for(Faults::None, true)?, Some(&relays))]
            .map(|senders| compute_monthly_egress(&senders, mean_rate, arguments.egress_price));
    if arguments.json {
        let json = serde_json::json!({
            "kernel": kernel.name(),
            "device": device.as_ref().map_or("cpu", |device| device.name()),
            "device_capacity": requirements.device,
            "geometry": geometry,
            "operator": plan,
            "operator_without_liars": two_down,
            "operator_without_faults": no_faults,
            "operator_behind_relays": relayed_plan,
            "relays": relays,
            "monthly_egress": { "direct": egress, "relayed": relayed_egress },
        });
        println!("{json}");
        return Ok(ExitCode::SUCCESS);
    }
    let scan_rate = match device.zip(requirements.device) {
        Some((device, capacity)) => {
            let (rate, percent) = (capacity.mask_bytes_per_second / 1e9, plan.device_utilization * 100.0);
            format!("{rate:.0} GB/s per device ({}), {percent:.0}% busy at the peak", device.description())
        }
        None => {
            let rate = plan.scan_bytes_per_core_second / 1e9;
            format!("{rate:.0} GB/s per core ({kernel}, batch of {})", plan.batch_size)
        }
    };
    let rows = [
        ("geometry", format!("{} rows of {} bytes", geometry.row_count(), geometry.row_bytes())),
        ("share, answer", format!("{} bytes, {} bytes", geometry.share_bytes(), geometry.answer_bytes())),
        ("measured scan rate", scan_rate),
        ("shards", plan.shard_count.to_string()),
        ("replicas", format!("{}, and one more to tolerate the loss of a host", plan.replica_count)),
        ("cores", format!("{:.1} required, {} in whole hosts", plan.required_cores, plan.provisioned_cores)),
        (
            "cores without liars",
            format!(
                "{:.1} with two operators down, {:.1} with none",
                two_down.required_cores, no_faults.required_cores
            ),
        ),
        ("capacity", format!("{:.0} lookups/s", plan.max_lookups_per_second)),
        ("memory", format!("{:.2} GB per scan server", plan.scan_server_memory_bytes / 1e9)),
        ("from readers", format_bandwidth(plan.ingress_bytes_per_second)),
        ("to readers", format_bandwidth(plan.egress_bytes_per_second)),
        ("between shards", format_bandwidth(plan.internal_bytes_per_second)),
    ];
    print_items("PER OPERATOR, DIRECT", rows)?;
    print_relayed_path(&relayed_plan, &relays)?;
    print_egress([("direct", &egress), ("relayed", &relayed_egress)])?;
    Ok(ExitCode::SUCCESS)
}

fn format_bandwidth(bytes_per_second: f64) -> String {
    format!("{:.0} Mbit/s", bytes_per_second * 8.0 / 1e6)
}

fn print_items(heading: &str, rows: impl IntoIterator<Item = (&'static str, String)>) -> Result<()> {
    print_table(["ITEM", heading], rows.into_iter().map(|(name, value)| [name.into(), value]))
}

fn print_relayed_path(operator: &Plan, relays: &RelayPlan) -> Result<()> {
    println!();
    let operator_rows = [
        ("replicas", operator.replica_count.to_string()),
        ("cores", format!("{:.1} required, {} in whole hosts", operator.required_cores, operator.provisioned_cores)),
        ("from relays", format_bandwidth(operator.ingress_bytes_per_second)),
        ("to relays", format_bandwidth(operator.egress_bytes_per_second)),
    ];
    print_items("PER OPERATOR, BEHIND RELAYS", operator_rows)?;
    println!();
    let relay_rows = [
        ("hosts", format!("{}, and one more to tolerate the loss of a host", relays.host_count)),
        ("cores", format!("{:.1} required", relays.required_cores)),
        ("received", format_bandwidth(relays.ingress_bytes_per_second)),
        ("to readers", format_bandwidth(relays.reader_egress_bytes_per_second)),
        ("to operators", format_bandwidth(relays.operator_egress_bytes_per_second)),
    ];
    print_items("ALL RELAYS", relay_rows)
}

fn print_egress(paths: [(&str, &MonthlyEgress); 2]) -> Result<()> {
    println!("\nEgress at a mean of {} lookups/s, without faults:", paths[0].1.mean_lookups_per_second);
    let rows = paths.into_iter().flat_map(|(path, egress)| {
        let senders = egress.senders.iter().map(|row| {
            let article = if row.sender.organisation_count > 1 { "each" } else { "the" };
            (format!("{article} {}", row.sender.role), row.volume)
        });
        senders.chain([("total".into(), egress.total)]).map(move |(name, Volume { bytes, cost })| {
            [path.into(), name, format!("{:.1}", bytes / 1e9), format_optional(cost.map(|cost| format!("{cost:.2}")))]
        })
    });
    print_table(["PATH", "SENDER", "GB PER MONTH", "COST PER MONTH"], rows)
}

fn parse_non_negative(text: &str) -> Result<f64> {
    let number = text.parse::<f64>().ok().filter(|number| number.is_finite() && number.is_sign_positive());
    number.context("expected a non-negative number without a unit, such as 0.09")
}

/// Returns evenly spaced records of the file, about as many as training can use.
fn read_samples(path: &Path, options: &TableFileArgs) -> Result<Vec<Record>> {
    let file = TableFile::open(path, options)?;
    let (mut locations, mut byte_count) = (Vec::new(), 0);
    file.scan(MAX_VALUE_BYTES, |location, record| {
        locations.push(location);
        byte_count += record.key.len() + record.value.len();
    })?;
    let stride = byte_count.div_ceil(Dictionary::SAMPLE_BYTES).max(1);
    locations.into_iter().step_by(stride).map(|location| file.read_record(location)).collect()
}
