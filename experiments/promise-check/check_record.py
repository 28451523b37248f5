"""Checks a record, and then that each planted violation is found. Exits with 1 for a violation or a missed one.

Usage: check_record.py DIRECTORY [--skip-doctoring]
"""

import json
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from check_history import Event, Record, Violation, check_history
from check_traffic import check_traffic
from doctor_record import Changes, list_history_changes, list_traffic_changes

Check = Callable[[Record], Iterator[Violation]]
MAX_PRINTED_COUNT = 25
# The worker processes inherit these.
loaded_events: dict[str, list[Event]] = defaultdict(list)
doctored_cases: list[tuple[Check, str, str, Changes]] = []


def find_planted_violations(index: int) -> set[str]:
    check, _, promise, changes = doctored_cases[index]
    originals = [dict(event) for event, _ in changes]
    for event, fields in changes:
        event.update(fields)
    descriptions = {description for name, description in check(Record(loaded_events)) if name == promise}
    for (event, _), original in zip(changes, originals, strict=True):
        event.clear()
        event.update(original)
    return descriptions


def count_missed_violations(record: Record, violations: list[Violation]) -> int:
    for check, list_changes in ((check_history, list_history_changes), (check_traffic, list_traffic_changes)):
        doctored_cases.extend((check, *case) for case in list_changes(record))
    # A statistical violation's figures change with the record, so only its subject identifies it.
    known_subjects, missed_count = {description.split(": ")[0] for _, description in violations}, 0
    with ProcessPoolExecutor(6) as executor:
        for case, descriptions in zip(
            doctored_cases, executor.map(find_planted_violations, range(len(doctored_cases))), strict=True
        ):
            is_found = any(description.split(": ")[0] not in known_subjects for description in descriptions)
            missed_count += not is_found
            print(f"planted, {'found' if is_found else 'MISSED'}: {case[1]}")
    return missed_count


def check_directory(directory: Path) -> bool:
    for name in ("record.jsonl", "traffic.jsonl"):
        for event in map(json.loads, (directory / name).open()):
            loaded_events[event["kind"]].append(event)
    record = Record(loaded_events)
    violations = [*check_history(record), *check_traffic(record)]
    for name, count in record.counts.items():
        print(f"{count:9} {name}")
    violation_counts: Counter[str] = Counter()
    for promise, description in violations:
        violation_counts[promise] += 1
        if violation_counts[promise] <= MAX_PRINTED_COUNT:
            print(f"VIOLATION of {promise}: {description}")
    print(f"violations: {dict(violation_counts)}", flush=True)
    missed_count = 0 if "--skip-doctoring" in sys.argv else count_missed_violations(record, violations)
    return not violations and not missed_count


if __name__ == "__main__":
    sys.exit(0 if check_directory(Path(sys.argv[1])) else 1)
