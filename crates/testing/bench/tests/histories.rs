//! The checker, the report and the file format on small constructed histories.

use std::time::Duration;

use tpir_bench::check::{Verdict, check_histories};
use tpir_bench::history::{
    Audit, Content, Digest, Edit, EditOutcome, Header, History, Lookup, LookupOutcome, Retry, Usage,
};
use tpir_bench::report::{Percentiles, Report};

const SECOND_US: u64 = 1_000_000;

fn hash_text(value: &str) -> Content {
    Some(Digest::from_value(value.as_bytes()))
}

/// Returns a lookup of the key `k` that takes 10 ms.
fn create_answer(client: u64, second: u64, version: u64, content: Content) -> Lookup {
    let scheduled_us = second * SECOND_US;
    Lookup {
        client,
        key: "k".into(),
        is_cold: false,
        scheduled_us,
        started_us: scheduled_us,
        finished_us: scheduled_us + 10_000,
        attempt_count: 1,
        relayed_queries: None,
        outcome: LookupOutcome::Answered { version, content },
    }
}

fn create_refusal(second: u64) -> Lookup {
    Lookup { outcome: LookupOutcome::Refused { reason: "overloaded".into() }, ..create_answer(0, second, 0, None) }
}

fn create_edit(second: u64, content: Content, outcome: EditOutcome) -> Edit {
    let finished_us = second * SECOND_US;
    Edit { key: "k".into(), content, is_cleanup: false, scheduled_us: finished_us - 100_000, finished_us, outcome }
}

/// The key `k` is `old` at version 2, `new` from version 5 (at 10 s), and absent from version 8 (at 20 s).
fn create_history(lookups: Vec<Lookup>) -> History {
    let stages = vec!["all=0..100".parse().unwrap()];
    History {
        header: Header { initial_version: 2, lookup_timeout_us: 10 * SECOND_US, stages, ..Header::default() },
        initial_contents: [("k".into(), hash_text("old").unwrap())].into(),
        edits: vec![
            create_edit(10, hash_text("new"), EditOutcome::Acknowledged { version: 5 }),
            create_edit(20, None, EditOutcome::Acknowledged { version: 8 }),
        ],
        lookups,
        ..History::default()
    }
}

fn check_history(history: History) -> Verdict {
    check_histories(&[history]).unwrap()
}

#[test]
fn only_the_content_of_the_labelled_version_is_correct() {
    let (old, new) = (hash_text("old"), hash_text("new"));
    for (version, expected) in [(2, old), (4, old), (5, new), (7, new), (8, None), (1 << 40, None)] {
        for content in [old, new, None, hash_text("other")] {
            let verdict = check_history(create_history(vec![create_answer(0, 30, version, content)]));
            let wrong = u64::from(content != expected);
            assert_eq!((verdict.checked, verdict.wrong, verdict.count_violations()), (1, wrong, wrong));
        }
    }
}

#[test]
fn answer_before_the_listed_version_is_unchecked() {
    let verdict = check_history(create_history(vec![create_answer(0, 1, 1, hash_text("old"))]));
    assert_eq!((verdict.checked, verdict.unchecked), (0, 1));
}

#[test]
fn edit_with_unknown_outcome_explains_only_its_content_after_its_start() {
    for (second, value, wrong) in [(29, "maybe", 1), (31, "maybe", 0), (31, "other", 1)] {
        let mut history = create_history(vec![create_answer(0, second, 9, hash_text(value))]);
        history.edits.push(create_edit(30, hash_text("maybe"), EditOutcome::Unknown { reason: "timeout".into() }));
        assert_eq!(check_history(history).wrong, wrong);
    }
}

#[test]
fn an_imported_key_changes_once_from_its_listed_to_its_imported_value() {
    let cases = [
        (["old", "old", "new"], 0),
        (["old", "new", "old"], 1),
        (["new", "old", "new"], 1),
        (["old", "other", "new"], 1),
    ];
    for (values, expected_wrong_count) in cases {
        let answers = (2..).zip(values).map(|(version, value)| create_answer(version, 1, version, hash_text(value)));
        let imported_contents = [("k".into(), hash_text("new").unwrap())].into();
        let verdict =
            check_history(History { imported_contents, edits: Vec::new(), ..create_history(answers.collect()) });
        assert_eq!((verdict.checked, verdict.wrong), (3, expected_wrong_count), "{values:?}");
    }
}

#[test]
fn answer_is_stale_more_than_sixty_seconds_after_the_acknowledgment() {
    for (second, stale) in [(70, 0), (71, 1)] {
        let verdict = check_history(create_history(vec![create_answer(0, second, 4, hash_text("old"))]));
        assert_eq!((verdict.stale, verdict.count_violations()), (stale, stale));
    }
}

#[test]
fn lower_version_is_backward_only_for_the_same_client() {
    for (client, backward) in [(0, 2), (1, 0)] {
        let new = hash_text("new");
        let lookups =
            vec![create_answer(0, 11, 7, new), create_answer(client, 12, 5, new), create_answer(client, 13, 6, new)];
        let verdict = check_history(create_history(lookups));
        assert_eq!((verdict.backward, verdict.count_violations()), (backward, backward));
    }
}

#[test]
fn missing_edit_is_lost_even_if_the_publisher_rolled_back() {
    for (version, content, lost) in [(9, None, 0), (9, hash_text("new"), 1), (7, hash_text("new"), 1)] {
        let audits = vec![Audit { key: "k".into(), version, content }];
        let verdict = check_history(History { audits, ..create_history(Vec::new()) });
        assert_eq!((verdict.lost, verdict.count_violations()), (lost, lost));
    }
    let mut history = create_history(Vec::new());
    history.edits.push(create_edit(30, None, EditOutcome::Conflict));
    assert_eq!(check_history(history).lost, 1);
}

#[test]
fn retry_must_return_the_original_version() {
    let acknowledge = |version| EditOutcome::Acknowledged { version };
    for (outcome, count) in [(acknowledge(5), 0), (acknowledge(9), 1), (EditOutcome::Conflict, 1)] {
        let retries = vec![Retry { key: "k".into(), original_version: 5, outcome }];
        let verdict = check_history(History { retries, ..create_history(Vec::new()) });
        assert_eq!((verdict.applied_twice, verdict.count_violations()), (count, count));
    }
}

#[test]
fn refusal_is_a_violation_only_in_an_available_interval() {
    let mut history = create_history(vec![create_refusal(5), create_refusal(15), create_refusal(25)]);
    history.available_intervals.push("10..20".parse().unwrap());
    let verdict = check_history(history);
    assert_eq!((verdict.refused_while_available, verdict.count_violations()), (1, 1));
}

#[test]
fn merged_histories_are_checked_against_every_generators_edits() {
    let mut writer = create_history(Vec::new());
    let mut reader = create_history(vec![create_answer(0, 11, 5, hash_text("new")), create_answer(0, 12, 5, None)]);
    reader.edits.clear();
    (writer.header.generator, reader.header.generator) = ("0/2".parse().unwrap(), "1/2".parse().unwrap());
    assert_eq!(check_history(reader.clone()).unchecked, 2);
    let verdict = check_histories(&[writer.clone(), reader.clone()]).unwrap();
    assert_eq!((verdict.checked, verdict.unchecked, verdict.wrong), (2, 0, 1));

    assert!(check_histories(&[reader.clone(), reader.clone()]).is_err());
    reader.header.start_unix_us += 1;
    assert!(check_histories(&[writer, reader]).is_err());
}

#[test]
fn report_times_from_the_scheduled_start_and_counts_a_refusal_as_a_miss() {
    let delayed = Lookup { scheduled_us: 0, ..create_answer(0, 1, 2, hash_text("old")) };
    let mut history = create_history(vec![delayed, create_refusal(50)]);
    history.usage.push(Usage { warm_bytes_up: 100, cold_bytes_up: 20, ..Usage::default() });
    let report = Report::new(&[history], &["early=0..2".parse().unwrap()], Some(Duration::from_secs(10))).unwrap();
    let (total, early) = (&report.summary, &report.windows[0].summary);
    assert_eq!((total.latency.p99_ms, total.refusal_latency.p99_ms), (Some(10_000.0), Some(10.0)));
    assert_eq!((total.refused, total.bytes_up, total.lookups_per_second), (1, 60, 0.01));
    assert_eq!((early.refused, early.latency.p99_ms, early.lookups_per_second), (0, Some(1010.0), 0.5));
    let timeline: Vec<_> = report.timeline.iter().map(|entry| (entry.start_seconds, entry.refused)).collect();
    assert_eq!(timeline, [(0.0, 0), (50.0, 1)]);
}

#[test]
fn edit_is_visible_once_no_later_cold_lookup_lacks_it() {
    let answers = [(11, 5, "new"), (12, 4, "old"), (13, 5, "new")];
    let lookups = answers.map(|(second, version, value)| Lookup {
        is_cold: true,
        ..create_answer(second, second, version, hash_text(value))
    });
    let report = Report::new(&[create_history(lookups.into())], &[], None).unwrap();
    assert_eq!(report.summary.edits.visibility.max_ms, Some(3110.0));
}

#[test]
fn percentiles_use_the_nearest_rank() {
    let percentiles = Percentiles::from_microseconds((1..=1000).rev().map(|rank| rank * 1000));
    assert_eq!([percentiles.p50_ms, percentiles.p99_ms, percentiles.p999_ms], [500.0, 990.0, 999.0].map(Some));
    assert_eq!(Percentiles::from_microseconds([]), Percentiles::default());
}

#[test]
fn history_file_round_trips_and_rejects_damage() {
    let directory = tempfile::tempdir().unwrap();
    let history = create_history(vec![create_answer(0, 1, 2, hash_text("old")), create_refusal(2)]);
    let path = directory.path().join("history.jsonl");
    for path in [&path, &directory.path().join("history.jsonl.gz")] {
        history.save(path).unwrap();
        assert_eq!(History::load(path).unwrap(), history);
    }
    let text = std::fs::read_to_string(&path).unwrap();
    for (damaged, expected_message) in [
        (text.replace("{\"end\":{}}\n", ""), "truncated"),
        (text.replace("\"history_format\":1", "\"history_format\":2"), "history_format is 2"),
        (text.replace("initial\"", "unknown\""), "line 3"),
        (text.repeat(2), "continues after"),
        (String::new(), "line 1"),
    ] {
        std::fs::write(&path, damaged).unwrap();
        let message = format!("{:#}", History::load(&path).unwrap_err());
        assert!(message.contains(expected_message), "{message}");
    }
}

#[test]
fn one_late_generator_is_named_although_the_merged_start_delay_hides_it() {
    let create_generator_history = |index: u32, lookup_count: u64, start_delay_us: u64| {
        let create_lookup = |client| {
            let lookup = create_answer(client, 1, 2, hash_text("old"));
            Lookup { started_us: lookup.started_us + start_delay_us, finished_us: 2 * SECOND_US, ..lookup }
        };
        let mut history = create_history((0..lookup_count).map(create_lookup).collect());
        history.header.generator = format!("{index}/2").parse().unwrap();
        history.usage = vec![Usage { stolen_cpu_us: u64::from(index + 1) * 10 * SECOND_US, ..Usage::default() }];
        history
    };
    let histories = [create_generator_history(0, 1000, 20_000), create_generator_history(1, 5, 21_000)];
    let report = Report::new(&histories, &[], None).unwrap();
    assert_eq!(report.summary.start_delay.p99_ms, Some(20.0));
    assert_eq!((&report.summary.late_generators[..], report.summary.max_generator_stolen_cores), (&[1][..], 0.2));
    assert!(report.to_string().contains("[1] were over 20 ms late"), "{report}");
}
