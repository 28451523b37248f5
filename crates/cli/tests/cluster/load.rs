//! Running a procedure under the load of `tpir_bench`.

use std::time::Duration;

use tokio::runtime::Runtime;
use tpir_bench::history::Digest;
use tpir_bench::load::{Generator, LoadOptions};
use tpir_bench::report::Report;

use crate::fixture::Fixture;

/// Lets the first lookups and edits start before the procedure does.
const PROCEDURE_START_US: u64 = 500_000;

/// Runs `procedure` while warm clients, cold clients and an editor use the cluster. Panics on any refusal, failed
/// edit or violated promise.
pub fn run_under_load(fixture: &Fixture, procedure: impl FnOnce()) {
    let options = LoadOptions {
        rates: vec![60.0],
        duration: Duration::from_secs(3600),
        warmup: Duration::ZERO,
        cold_share: 1.0 / 3.0,
        sticky_share: 0.5,
        lookup_timeout: Duration::from_secs(30),
        keep_edits: true,
        has_decoding_deadline: true,
        seed: Some(1),
        ..LoadOptions::default()
    };
    let runtime = Runtime::new().unwrap();
    let editor_config = tpir_files::load_config(&fixture.get_path("editor.toml")).unwrap();
    let generator = runtime.block_on(Generator::prepare(&fixture.load_client_config(), &editor_config, options, None));
    let generator = generator.unwrap();
    let mut history = std::thread::scope(|scope| {
        let load = scope.spawn(|| runtime.block_on(generator.run_stages()).unwrap());
        let stop_guard = generator.stop_token().drop_guard_ref();
        runtime.block_on(generator.clock().sleep_until(PROCEDURE_START_US));
        procedure();
        drop(stop_guard);
        load.join().unwrap()
    });

    println!("{} results were decoded late", history.remove_late_decodings().unwrap());
    let report = Report::new(std::slice::from_ref(&history), &[], None).unwrap();
    assert!(report.verdict.count_violations() == 0 && report.refusal_reasons.is_empty(), "{report}");
    assert!(report.verdict.checked > 0 && report.verdict.unchecked == 0 && report.verdict.audited > 0, "{report}");
    for edit in &history.edits {
        assert!(edit.outcome.get_version().is_some(), "{edit:?}");
    }
    // The audits read from the publisher. The operators must serve the same.
    let client = fixture.create_client();
    for audit in &history.audits {
        let outcome = runtime.block_on(crate::fixture::get_outcome(&client, &audit.key, audit.version)).unwrap();
        assert_eq!(outcome.record().map(|record| Digest::from_value(&record.value)), audit.content, "{audit:?}");
    }
}
