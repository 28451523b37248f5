"""Checks results against a model of the table, which comes only from the initial records and the editors' requests."""

import bisect
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

from table import CANARY, MARKER_WORDS, TERMS, generate_records

Event = dict[str, Any]
# The name of the promise, and a description of its violation.
Violation = tuple[str, str]
FRESHNESS_SECONDS = 60
TAP_ADDRESS = "127.77.66.55"
# The page shows this message for both `timed_out`, which takes 30 s, and `decoding_timed_out`.
PAGE_TIMEOUT_MESSAGE = "No verified answer arrived in time"
MAX_EDIT_SECONDS = 20


@dataclass
class Record:
    """The events of record.jsonl and traffic.jsonl by kind, and the counts of what has been checked."""

    events: dict[str, list[Event]]
    counts: Counter[str] = field(default_factory=Counter)

    def get_reader(self, event: Event) -> Event:
        return next(reader for reader in self.events["reader"] if reader["name"] == event["client"])

    def list_results(self) -> list[Event]:
        return [read for read in self.events["read"] if read["status"] != "refused"]

    def list_scenarios(self, event: Event) -> list[Event]:
        scenarios = self.events["scenario"]
        return [s for s in scenarios if event["started_at"] <= s["ended_at"] and s["started_at"] <= event["ended_at"]]

    def describe_event(self, event: Event) -> str:
        fields = ("client", "operation", "class", "status", "version", "code", "reason")
        context = [
            f"{event['started_at'] - s['started_at']:.1f} s into '{s['name']}'" for s in self.list_scenarios(event)
        ]
        summary = " ".join(str(event[name])[:200] for name in fields if event.get(name))
        return f"{summary}, at {event['started_at']:.3f} for {event['ended_at'] - event['started_at']:.2f} s {context}"


@dataclass
class Revision:
    value: str | None
    title: str | None
    first_version: int
    last_version: float = math.inf


class TableModel:
    def __init__(self, edits: list[Event]) -> None:
        self.revisions: dict[str, list[Revision]] = defaultdict(lambda: [Revision(None, None, 0)])
        for record in generate_records():
            self.revisions[record["key"]] = [Revision(record["value"], record["title"], 0)]
        edits = sorted(edits, key=lambda edit: edit["ended_at"])
        self.acknowledgment_times = [edit["ended_at"] for edit in edits]
        self.acknowledged_versions = [0, *itertools.accumulate((edit["version"] for edit in edits), max)]
        for edit in edits:
            first_version = edit["version"] if edit["is_version_exact"] else self.get_version(edit["started_at"]) + 1
            for operation in edit["operations"]:
                revisions = self.revisions[operation["key"]]
                revisions[-1].last_version = edit["version"] - 1
                revisions.append(Revision(operation.get("value"), operation.get("title"), first_version))
        # The page's button has the title followed by the key.
        self.hit_revisions = {
            r.title + key: r for key, revisions in self.revisions.items() for r in revisions if r.title
        }

    def get_version(self, time: float) -> int:
        """Returns the highest version that had been acknowledged at `time`."""
        return self.acknowledged_versions[bisect.bisect_left(self.acknowledgment_times, time)]

    def list_revisions(self, key: str, version: int) -> list[Revision]:
        return [
            revision for revision in self.revisions[key] if revision.first_version <= version <= revision.last_version
        ]

    def get_version_range(self, read: Event) -> tuple[float, float]:
        """Returns the versions that `read` can be from. The range is empty if its hits never existed together."""
        if read["operation"] != "search":
            return read["version"], read["version"]
        unknown = Revision(None, None, 1, 0)
        revisions = [self.hit_revisions.get(title + (key or ""), unknown) for key, title in read["hits"]]
        last_version = min((revision.last_version for revision in revisions), default=math.inf)
        return max((revision.first_version for revision in revisions), default=0), last_version


def check_content(record: Record, model: TableModel) -> Iterator[Violation]:
    for read in record.list_results():
        if read["operation"] == "search":
            record.counts["searches compared with the model"] += 1
            first_version, last_version = model.get_version_range(read)
            expected_word = {"marker": read["argument"], "one title": TERMS["one title"]}.get(read["class"])
            has_expected_hit = not expected_word or sum(t.startswith(expected_word) for _, t in read["hits"]) == 1
            has_hits = bool(read["hits"]) or read["class"] == "no match"
            if first_version > last_version or not has_expected_hit or not has_hits:
                yield "search", f"{record.describe_event(read)}: {read['hits'][:3]}"
            continue
        record.counts["lookups compared with the model"] += 1
        if not any(
            read.get("value") == revision.value
            and read.get("title", revision.title) == revision.title
            and (read["status"] == "found") == (revision.value is not None)
            for revision in model.list_revisions(read["argument"], read["version"])
        ):
            yield "correctness", f"{record.describe_event(read)}: {read['argument']} = {str(read.get('value'))[:40]}"
        if read["version"] < (read["min_version"] or 0):
            yield "min-version", record.describe_event(read)


def check_freshness(record: Record, model: TableModel) -> Iterator[Violation]:
    for read in record.list_results():
        last_version = model.get_version_range(read)[1]
        if last_version < model.get_version(read["started_at"] - FRESHNESS_SECONDS):
            yield "freshness", record.describe_event(read)
        if (index := bisect.bisect_right(model.acknowledged_versions, last_version)) < len(model.acknowledged_versions):
            age_ms = round(1000 * (read["started_at"] - model.acknowledgment_times[index - 1]))
            name = "oldest edit that a result lacked, ms"
            record.counts[name] = max(record.counts[name], age_ms)


def check_order(record: Record, model: TableModel) -> Iterator[Violation]:
    """A result is compared with all that returned before it started, or in one Node.js process before it returned."""
    groups: dict[tuple[str, str], list[Event]] = defaultdict(list)
    for read in record.list_results():
        reader = record.get_reader(read)
        if reader["floor"]:
            groups[reader["floor"], "started_at"].append(read)
        if reader["program"] == "node":
            groups[reader["name"], "ended_at"].append(read)
    for (_, time_field), reads in groups.items():
        reads.sort(key=lambda read: read["ended_at"])
        end_times = [read["ended_at"] for read in reads]
        floors = [0, *itertools.accumulate((model.get_version_range(read)[0] for read in reads), max)]
        for read in reads:
            record.counts["results compared with a floor"] += 1
            if model.get_version_range(read)[1] < (floor := floors[bisect.bisect_left(end_times, read[time_field])]):
                yield "monotonicity", f"{record.describe_event(read)}, below {floor} by {time_field}"


def check_edits(record: Record, model: TableModel) -> Iterator[Violation]:
    for edit in record.events["edit"]:
        record.counts["acknowledged edits"] += 1
        if edit["version"] <= model.get_version(edit["started_at"]):
            yield "edit order", record.describe_event(edit)
        is_stopped = any(scenario["stops_edits"] for scenario in record.list_scenarios(edit))
        if (
            edit["ended_at"] - edit["started_at"] > MAX_EDIT_SECONDS
            and not is_stopped
            and not is_in_outage(record, edit)
        ):
            yield "edit availability", record.describe_event(edit)
    for repeat in record.events["repeat"]:
        record.counts["repeated edits"] += 1
        if repeat["reply"].get("version") != repeat["expected_version"]:
            yield "idempotency", str(repeat)
    exported = {row["key"]: (row["value"], row.get("title")) for e in record.events["export"] for row in e["records"]}
    expected = {key: (r[-1].value, r[-1].title) for key, r in model.revisions.items() if r[-1].value is not None}
    record.counts["exported records"] = len(exported)
    if keys := [key for key in exported.keys() | expected.keys() if exported.get(key) != expected.get(key)]:
        yield "durability", f"the export differs at {len(keys)} keys, such as {keys[:3]}"
    assert all(any(key.startswith(f"marker/{word}/") for key in expected) for word in MARKER_WORDS)


def is_in_outage(record: Record, event: Event) -> bool:
    return any(
        scenario["started_at"] <= outage["started_at"] <= min(scenario["ended_at"], event["ended_at"])
        for scenario in record.list_scenarios(event)
        for outage in record.events["outage"]
    )


def is_late_decoding(read: Event) -> bool:
    """A busy host causes this refusal with any number of operators."""
    is_early = read["ended_at"] - read["started_at"] < 25
    return read["code"] == "decoding_timed_out" or (read["code"].startswith(PAGE_TIMEOUT_MESSAGE) and is_early)


def check_availability(record: Record, _: TableModel) -> Iterator[Violation]:
    for read in record.events["read"]:
        needs_relay = record.get_reader(read)["path"] == "relay-only"
        scenarios = record.list_scenarios(read)
        is_excused = any(s["exceeds_limit"] or (needs_relay and s["stops_relays"]) for s in scenarios)
        is_excused = is_excused or is_in_outage(record, read)
        is_refused = read["status"] == "refused"
        is_late = is_refused and is_late_decoding(read)
        outcome = "refused for late decoding" if is_late else "refused" if is_refused else "answered"
        record.counts[f"operations {'beyond' if is_excused else 'within'} the limits, {outcome}"] += 1
        if is_refused and (read["code"] == "exception" or read.get("exit_code", 3) != 3):
            yield "explicit refusal", record.describe_event(read)
        elif is_refused and not is_excused and not is_late:
            yield "availability", record.describe_event(read)


def check_disclosure(record: Record, _: TableModel) -> Iterator[Violation]:
    for node in record.events["node"]:
        record.counts["log lines"] += node["log"].count("\n")
        for secret in (CANARY, TAP_ADDRESS):
            if secret in node["log"] + node["metrics"]:
                yield "logs", f"the log or the metrics of {node['name']} contain {secret}"
        if node["exit_codes"] or "panicked" in node["log"]:
            yield "crash", f"{node['name']} panicked or exited: {node['exit_codes']}"
        stored_files = [name for name in node["files"] if not name.endswith((".toml", ".crt", ".key", ".root"))]
        if node["name"].startswith(("scan", "relay")) and stored_files:
            yield "logs", f"{node['name']} stored {stored_files}"
    for read in record.events["read"]:
        if any(CANARY in read.get(name, "") for name in ("stderr", "reason", "location")):
            yield "client output", record.describe_event(read)


def check_history(record: Record) -> Iterator[Violation]:
    model = TableModel(record.events["edit"])
    yield from (("run", error["message"][-1000:]) for error in record.events["error"])
    for check in (check_content, check_freshness, check_order, check_edits, check_availability, check_disclosure):
        yield from check(record, model)
