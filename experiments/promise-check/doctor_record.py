"""Plants one violation at a time in a record, to show that each check can fail."""

from collections.abc import Callable, Iterator

from check_history import TAP_ADDRESS, Event, Record
from check_traffic import DIRECT_PATH, RELAYED_PATH, assign_events, is_query, parse_query
from table import CANARY

# An event and the fields that replace its own.
Changes = list[tuple[Event, Event]]


def list_history_changes(record: Record) -> Iterator[tuple[str, str, Changes]]:
    """Yields a description, the promise that must be reported, and the changes."""

    def list_reads(client: str, name: str) -> list[Event]:
        reads = (read for read in record.events["read"] if read["client"] == client and read["class"] == name)
        return [read for read in reads if read["status"] == "found"]

    edited_reads, searches = list_reads("node-relay", "edited"), list_reads("cli-direct-new", "marker")
    last_read, last_search = edited_reads[-1], searches[-1]
    first_read = next(read for read in edited_reads if read["argument"] == last_read["argument"])
    first_search = next(read for read in searches if read["argument"] == last_search["argument"])
    yield "one wrong byte", "correctness", [(last_read, {"value": "?" + last_read["value"][1:]})]
    yield "an old value under a new version", "correctness", [(last_read, {"value": first_read["value"]})]
    yield "a false absence", "correctness", [(last_read, {"value": None, "status": "not_found"})]
    yield "a version below `min_version`", "min-version", [(last_read, {"min_version": last_read["version"] + 1})]
    yield "hits of two versions", "search", [(last_search, {"hits": last_search["hits"] + first_search["hits"]})]
    yield "a missing hit", "search", [(last_search, {"hits": []})]
    yield "a stale search", "freshness", [(last_search, {"hits": first_search["hits"]})]
    new_read = list_reads("cli-relay-new", "edited")[0]
    yield (
        "a lookup 65 s later",
        "freshness",
        [(new_read, {name: new_read[name] + 65 for name in ("started_at", "ended_at")})],
    )
    *_, earlier_read, later_read = list_reads("node-relay-tapped", "one-byte value")
    yield "a version one lower", "monotonicity", [(later_read, {"version": earlier_read["version"] - 1})]
    (export,) = record.events["export"]
    yield (
        "a lost edit",
        "durability",
        [(export, {"records": [r for r in export["records"] if "marker" not in r["key"]]})],
    )
    repeat, edit = record.events["repeat"][-1], record.events["edit"][-1]
    yield "an edit applied twice", "idempotency", [(repeat, {"reply": {"version": repeat["expected_version"] + 1}})]
    yield "an edit at an old version", "edit order", [(edit, {"version": 2})]
    yield "a refusal without a fault", "availability", [(first_read, {"status": "refused", "code": "unavailable"})]
    yield "a crashed client", "explicit refusal", [(first_read, {"status": "refused", "code": "exception"})]
    yield "an address in a log", "logs", [(record.events["node"][-1], {"log": TAP_ADDRESS})]
    yield "a key in the page's URL", "client output", [(first_read, {"location": CANARY})]


def list_traffic_changes(record: Record) -> Iterator[tuple[str, str, Changes]]:
    operations, queries = assign_events(record), list(filter(is_query, record.events["request"]))
    direct_query = next(query for query in queries if query["path"] == DIRECT_PATH)
    first_sealed, *_, last_sealed = (query for query in queries if query["path"] == RELAYED_PATH)

    def change_queries(client: str, name: str, change: Callable[[Event], Event]) -> Changes:
        lists = (events for read, events in operations if (read["client"], read["class"]) == (client, name))
        return [(event, change(event)) for events in lists for event in events if is_query(event)]

    def clear_mask(query: Event) -> Event:
        """Zero masks are a codeword, so this leaves only the selector, in the first group."""
        ((operator_id, mask),) = parse_query(query).shares.items()
        new_mask = bytes([operator_id in (1, 2, 3)]).ljust(len(mask), b"\0")
        return {"body": query["body"].replace(mask.hex(), new_mask.hex())}

    mask = next(iter(parse_query(direct_query).shares.values()))
    # A length of 128 or more has two bytes, and the lower comes first.
    length_offset = len(direct_query["body"]) - 2 * len(mask) - (4 if len(mask) >= 128 else 2)
    longer_body = bytearray.fromhex(direct_query["body"] + "00")
    longer_body[length_offset // 2] += 1
    yield "a key in a header", "plaintext", [(direct_query, {"headers": CANARY})]
    yield "a share one byte longer", "size", [(direct_query, {"body": longer_body.hex(), "sent_at": 0})]
    yield "a repeated sealed query", "reuse", [(last_sealed, {"body": first_sealed["body"]})]
    yield "masks without randomness for one key", "masks", change_queries("node-direct-tapped", "absent", clear_mask)
    connection = next(event for event in record.events["open"] if event["client"] == "cli-relay-only-tapped")
    yield "a forbidden direct connection", "hidden address", [(connection, {"node": "scan-1-r0-s0"})]
    changes = change_queries("node-relay-tapped", "absent", lambda query: {"time": query["time"] - 0.005})
    yield "results 5 ms later for one key", "dependence", changes
    changes = change_queries("cli-relay-tapped", "no match", lambda query: {"path": "/v1/head"})
    yield "no query for one term", "dependence", changes
