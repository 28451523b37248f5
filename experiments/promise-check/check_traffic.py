"""Checks that the tapped requests do not depend on the key or term. The formats come from docs/protocol.md."""

import bisect
import functools
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray
from scipy import linalg, stats

from check_history import Event, Record, Violation
from table import CANARY, KEYS

DIRECT_PATH, RELAYED_PATH = "/v1/query", "/v1/relay/query"
# The probability of a false alarm, for each family of statistical tests.
SIGNIFICANCE = 0.001
MIN_SAMPLE_COUNT = 20
Symbols = NDArray[np.int64]


class BodyParser:
    """Reads postcard values."""

    def __init__(self, text: str) -> None:
        self.data, self.offset = bytes.fromhex(text), 1

    def read_bytes(self, byte_count: int) -> bytes:
        self.offset += byte_count
        return self.data[self.offset - byte_count : self.offset]

    def read_varint(self) -> int:
        (byte,) = self.read_bytes(1)
        return byte if byte < 128 else (byte & 127) | self.read_varint() << 7


@dataclass
class Query:
    request: Event
    manifest_hash: bytes
    matrix: int
    is_full: bool
    # The mask, share or ciphertext of each operator.
    shares: dict[int, bytes]


def parse_query(request: Event) -> Query:
    parser, is_direct = BodyParser(request["body"]), request["path"] == DIRECT_PATH
    parser.read_bytes(int(is_direct))
    parser.read_varint()
    query = Query(request, parser.read_bytes(32), parser.read_varint(), bool(parser.read_varint()), {})
    parser.read_bytes(1)
    if is_direct:
        query.shares[int(request["node"].split("-")[1])] = parser.read_bytes(parser.read_varint())
    else:
        parser.read_varint()
        parser.read_bytes(1)
        for _ in range(parser.read_varint()):
            operator_id = parser.read_varint()
            parser.read_bytes(32)
            query.shares[operator_id] = parser.read_bytes(parser.read_varint())
    assert parser.offset == len(parser.data), f"a query of {request['client']} has an unknown format"
    return query


def multiply_elements(left: int, right: int) -> int:
    product = functools.reduce(lambda total, bit: total ^ ((left << bit) * (right >> bit & 1)), range(3), 0)
    product ^= 0b10110 * (product >> 4 & 1)
    return product ^ 0b1011 * (product >> 3 & 1)


@functools.cache
def list_codewords(quorum: tuple[int, ...]) -> set[tuple[int, ...]]:
    """Returns the five masks of an unselected group, for each polynomial of degree at most 2."""

    def compute_mask(point: int, coefficients: tuple[int, ...]) -> int:
        share = functools.reduce(lambda total, term: multiply_elements(total, point) ^ term, coefficients)
        divisor = functools.reduce(multiply_elements, (point ^ other for other in quorum if other != point))
        (quotient,) = (element for element in range(8) if multiply_elements(element, divisor) == share)
        # In this basis, an element's trace is its lowest bit.
        return sum((multiply_elements(quotient, 1 << plane) & 1) << plane for plane in range(3))

    return {tuple(compute_mask(point, terms) for point in quorum) for terms in itertools.product(range(8), repeat=3)}


def unpack_mask(mask: bytes) -> Symbols:
    bits = np.unpackbits(np.frombuffer(mask, np.uint8), bitorder="little").reshape(-1, 3, 64).astype(np.int64)
    return (bits[:, 0] | bits[:, 1] << 1 | bits[:, 2] << 2).reshape(-1)


def assign_events(record: Record) -> list[tuple[Event, list[Event]]]:
    """Gives each operation of a tapped reader the requests and closes up to the start of its next one."""
    operations = []
    for reader in (reader for reader in record.events["reader"] if reader["is_tapped"]):
        reads = [read for read in record.events["read"] if read["client"] == reader["name"]]
        start_times = [read["started_at"] for read in reads]
        events: list[list[Event]] = [[] for _ in range(len(reads) + 1)]
        for event in record.events["request"] + record.events["close"]:
            if event["client"] == reader["name"]:
                events[bisect.bisect(start_times, event["sent_at" if "sent_at" in event else "time"])].append(event)
        operations += list(zip(reads[:-1], events[1:-1], strict=True))
    return operations


def is_query(event: Event) -> bool:
    return event.get("path") in (DIRECT_PATH, RELAYED_PATH) and bool(event["body"] and event["uploaded_at"])


def check_queries(record: Record) -> Iterator[Violation]:
    recipients: dict[bytes, set[tuple[str, int, bytes]]] = defaultdict(set)
    sizes: dict[tuple[object, ...], set[int]] = defaultdict(set)
    sealed_counts: Counter[bytes] = Counter()
    for request in record.events["request"]:
        record.counts["tapped requests"] += 1
        record.counts["corrupted answers"] += request["is_corrupted"]
        if CANARY in request["headers"] or CANARY.encode() in bytes.fromhex(request["body"]):
            yield "plaintext", f"{request['client']} sent the key or term to {request['node']}{request['path']}"
        if not is_query(request):
            continue
        query = parse_query(request)
        shape = (request["path"], query.manifest_hash.hex(), query.matrix, query.is_full)
        for operator_id, share in query.shares.items():
            record.counts["shares compared for size and reuse"] += 1
            recipients[share].add((request["client"], operator_id, query.manifest_hash))
            sizes["share", *shape].add(len(share))
            sealed_counts[share[:32]] += request["path"] == RELAYED_PATH
        reply = BodyParser(request["reply_prefix"])
        if request["path"] == RELAYED_PATH and request["outcome"] == "complete" and reply.data[:2] == b"\2\0":
            reply.read_varint()
            reply.read_bytes(16 * reply.read_varint())
            sizes["answer", *shape].add(reply.read_varint())
    yield from (("size", f"{shape} has the sizes {values}") for shape, values in sizes.items() if len(values) > 1)
    yield from (("reuse", f"one share went to {values}") for values in recipients.values() if len(values) > 1)
    yield from (("reuse", f"one HPKE context in {count} queries") for count in sealed_counts.values() if count > 1)


def check_connections(record: Record) -> Iterator[Violation]:
    (quiet,) = record.events["quiet"]
    for event in record.events["open"]:
        record.counts["tapped connections"] += 1
        if record.get_reader(event)["path"] == "relay-only" and not event["node"].startswith("relay"):
            yield "hidden address", f"{event['client']} connected to {event['node']}"
        goes_direct = record.get_reader(event)["path"] == "relay" and event["node"].startswith("scan")
        if goes_direct and quiet["started_at"] < event["time"] < quiet["ended_at"]:
            yield "hidden address", f"{event['client']} connected to {event['node']} without a fault"
        if event["is_resumed"]:
            yield "resumption", f"{event['client']} resumed a TLS session with {event['node']}"


def check_masks(record: Record, operations: list[tuple[Event, list[Event]]]) -> Iterator[Violation]:
    """Five masks must show one group. The nine bits of any three at that group, and at the others, must be uniform."""
    histograms: dict[tuple[object, ...], Symbols] = defaultdict(lambda: np.zeros(512, np.int64))
    groups_by_key: dict[tuple[str, int], Counter[int]] = defaultdict(Counter)
    (quiet,) = record.events["quiet"]
    for read, events in operations:
        queries = [parse_query(event) for event in events if is_query(event) and event["path"] == DIRECT_PATH]
        masks = {item for query in queries if not query.is_full and query.matrix == 0 for item in query.shares.items()}
        quorum = tuple(sorted(operator_id for operator_id, _ in masks))
        if len(set(quorum)) != 5 or len(masks) != 5 or len({query.manifest_hash for query in queries}) > 1:
            continue
        symbols = np.array([unpack_mask(mask) for _, mask in sorted(masks)])
        codewords = list_codewords(quorum)
        groups = [index for index, column in enumerate(symbols.T.tolist()) if tuple(column) not in codewords]
        if len(groups) != 1:
            yield "masks", f"{record.describe_event(read)}: five masks select {len(groups)} groups"
            continue
        record.counts["quorum queries whose five masks showed the group"] += 1
        if read["class"] in KEYS and read["ended_at"] < quiet["ended_at"]:
            groups_by_key[read["class"], symbols.shape[1]][groups[0]] += 1
        for indices in itertools.combinations(range(5), 3):
            values = symbols[indices[0]] | symbols[indices[1]] << 3 | symbols[indices[2]] << 6
            coalition = tuple(quorum[index] for index in indices)
            for label in (
                ("coalition", coalition),
                (read["class"], coalition),
                (read["class"], indices),
                (read["client"], indices),
            ):
                histograms["selected group", *label][values[groups[0]]] += 1
            histograms["all groups", read["client"], indices] += np.bincount(values, minlength=512)
    for counts in groups_by_key.values():
        record.counts["of those, for a fixed key before the faults"] += counts.total()
        record.counts["of those, at that key's most frequent group"] += max(counts.values())
    # Hoeffding's bound on the largest Walsh coefficient.
    threshold, transform = math.sqrt(2 * math.log(2 * 511 * (len(histograms) + 1) / SIGNIFICANCE)), linalg.hadamard(512)
    for name, histogram in histograms.items():
        record.counts["mask distributions tested"] += 1
        if (score := np.abs(transform @ histogram)[1:].max() / math.sqrt(histogram.sum())) > threshold:
            yield "masks", f"{name} is not uniform: {score:.1f} standard deviations in {histogram.sum()} samples"


def measure_operation(read: Event, events: list[Event], program: str) -> dict[str, float]:
    requests = [event for event in events if event["kind"] == "request"]
    queries = sorted(filter(is_query, requests), key=lambda event: event["sent_at"])
    features = {
        "requests": len(requests),
        "queries": len(queries),
        "origin requests": sum(request["node"] == "origin" for request in requests),
        "request bytes": sum(len(request["body"]) // 2 + len(request["headers"]) for request in requests),
        "reply bytes": sum(request["reply_bytes"] for request in requests),
        "is refused": read["status"] == "refused",
    }
    if queries and read["status"] != "refused":
        first_at, replied_at = min(r["sent_at"] for r in requests), max(query["time"] for query in queries)
        features["ms from the start to the first query"] = 1000 * (queries[0]["sent_at"] - read["started_at"])
        features["ms from the first request to the first query"] = 1000 * (queries[0]["sent_at"] - first_at)
        features["ms from the first query to the last request"] = 1000 * (
            max(r["sent_at"] for r in requests) - queries[0]["sent_at"]
        )
        if program == "node":
            features["ms from the last answer to the result"] = 1000 * (read["ended_at"] - replied_at)
        if program == "cli" and (closes := [event["time"] for event in events if event.get("is_by_client")]):
            features["ms from the last answer to the close"] = 1000 * (max(closes) - replied_at)
    return features


def check_features(record: Record, operations: list[tuple[Event, list[Event]]]) -> Iterator[Violation]:
    """Compares each feature between the classes, with and without faults, by the Kruskal-Wallis test."""
    samples: dict[tuple[str, ...], dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for (previous_read, _), (read, events) in itertools.pairwise(operations):
        record.counts["tapped operations"] += 1
        phases = ("whole run",) if record.list_scenarios(read) else ("whole run", "no faults")
        subjects = [(read["operation"], read["class"])]
        # Deadlines adapt to earlier delays, so an operation could also show its predecessor's class.
        if previous_read["client"] == read["client"]:
            subjects.append(
                (f"{read['operation']} by the previous {previous_read['operation']}", previous_read["class"])
            )
        features = measure_operation(read, events, record.get_reader(read)["program"])
        for (name, value), phase, (subject, class_name) in itertools.product(features.items(), phases, subjects):
            samples[read["client"], subject, phase, name][class_name].append(value)
    for label, classes in samples.items():
        values = [value for class_values in classes.values() for value in class_values]
        if len(values) < MIN_SAMPLE_COUNT or len(classes) < 2:
            continue
        record.counts["features compared between classes"] += 1
        if len(set(values)) > 1 and (p_value := stats.kruskal(*classes.values()).pvalue) < SIGNIFICANCE / len(samples):
            medians = {name: round(float(np.median(values)), 2) for name, values in sorted(classes.items())}
            yield "dependence", f"{', '.join(label)}: p = {p_value:.0e} in {len(values)} operations, medians {medians}"


def check_traffic(record: Record) -> Iterator[Violation]:
    operations = assign_events(record)
    yield from check_queries(record)
    yield from check_connections(record)
    yield from check_masks(record, operations)
    yield from check_features(record, operations)
