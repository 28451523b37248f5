"""The scenarios' targets. Each yields its conditions, and a verdict requires all of them."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass

from histograms import compute_quantile
from results import Measurement

MAX_P99_MS = 250
# The service is normal throughout an interval if it is in every window of this length.
WINDOW_SECONDS = 5
MAX_RECOVERY_SECONDS = 2
MAX_WORST_SECOND_MS = 500
MAX_START_SECONDS = 10
MIN_SURGE_GOODPUT_SHARE, MAX_SURGE_REFUSAL_MS = 0.9, 100
MAX_FALLBACK_REFUSAL_MS, MAX_RETURN_SECONDS, MAX_DIRECT_QUERIES_PER_LOOKUP = 1000, 5, 0.05


@dataclass(frozen=True)
class Condition:
    is_met: bool
    description: str


Target = Callable[[Measurement], Iterator[Condition]]


def check_no_refusal(measurement: Measurement, seconds: range) -> Condition:
    count = measurement.merge_seconds(seconds).miss_count
    return Condition(count == 0, f"{count} refused in {seconds.start}..{seconds.stop} s")


def check_latency(
    measurement: Measurement, seconds: range, get_exempt_share: Callable[[int], float] = lambda _: 0
) -> Condition:
    """`get_exempt_share` returns the fraction of a second's lookups that may be slow, beside the usual 1%."""

    def compute_latency_ms(window: range) -> float:
        tally = measurement.merge_seconds(window)
        exempt_count = sum(measurement.tallies[second].lookup_count * get_exempt_share(second) for second in window)
        return tally.compute_latency_ms(0.99 * (1 - exempt_count / max(1, tally.lookup_count)))

    windows = [seconds[index : index + WINDOW_SECONDS] for index in range(max(1, len(seconds) - WINDOW_SECONDS + 1))]
    latency_ms, start, stop = max((compute_latency_ms(window), window.start, window.stop) for window in windows)
    return Condition(latency_ms <= MAX_P99_MS, f"p99 {latency_ms} ms in the worst window, {start}..{stop} s")


def check_steady(measurement: Measurement) -> Iterator[Condition]:
    latency_ms = measurement.merge_seconds(measurement.timeline.measured).compute_latency_ms(0.99)
    yield Condition(latency_ms <= MAX_P99_MS, f"p99 {latency_ms} ms")
    yield check_no_refusal(measurement, measurement.timeline.measured)


def find_peak(measurement: Measurement) -> Iterator[Condition]:
    """The peak is the rate of the last stage before the first that is not normal."""
    peak_rate, descriptions, has_missed = 0.0, [], False
    for stage in filter(None, measurement.timeline.list_search_stages()):
        tally = measurement.merge_seconds(stage)
        rate, latency_ms = tally.lookup_count / len(stage), tally.compute_latency_ms(0.99)
        has_missed |= latency_ms > MAX_P99_MS or tally.miss_count > 0
        peak_rate = peak_rate if has_missed else rate
        descriptions.append(f"{rate:.0f}/s: {latency_ms} ms")
    yield Condition(
        peak_rate > 0, f"peak {'' if has_missed else 'at least '}{peak_rate:.0f}/s ({', '.join(descriptions)})"
    )


def check_unaffected(measurement: Measurement) -> Iterator[Condition]:
    yield check_latency(measurement, measurement.timeline.measured)
    yield check_no_refusal(measurement, measurement.timeline.measured)


def check_host_failure(measurement: Measurement) -> Iterator[Condition]:
    latency_ms, second = measurement.find_worst_second(measurement.timeline.measured)
    yield Condition(latency_ms <= MAX_WORST_SECOND_MS, f"p99 {latency_ms} ms in the worst second, {second}")
    yield check_no_refusal(measurement, measurement.timeline.measured)


def check_quick_recovery(measurement: Measurement) -> Iterator[Condition]:
    timeline = measurement.timeline
    yield check_latency(measurement, range(timeline.event_start + MAX_RECOVERY_SECONDS, timeline.end))
    yield check_no_refusal(measurement, timeline.measured)


def check_other_relays(measurement: Measurement) -> Iterator[Condition]:
    """Readers choose relays uniformly, so each relay that is paused, stopping, down or starting exempts its share."""
    actions = [action for action in measurement.run.list_entries("action") if action["role"] == "relay"]
    # A relay's journal alternates between an action that begins an outage and one that ends it.
    outages = [range(int(first["start"]), int(last["end"]) + 1) for first, last in zip(actions[::2], actions[1::2])]
    relay_count, seconds = measurement.run.topology.size.relay_count, measurement.timeline.measured
    yield check_latency(measurement, seconds, lambda second: sum(second in outage for outage in outages) / relay_count)
    yield check_no_refusal(measurement, seconds)


def check_scan_start(measurement: Measurement) -> Iterator[Condition]:
    starts = [action for action in measurement.run.list_entries("action") if action["kind"] == "start"]
    seconds = max((action["end"] - action["start"] for action in starts), default=float("inf"))
    yield Condition(seconds <= MAX_START_SECONDS, f"the last server was ready after {seconds:.1f} s")


def check_import(measurement: Measurement) -> Iterator[Condition]:
    for action in measurement.run.list_entries("action"):
        description = f"the {action['kind']} ran in {action['start']:.0f}..{action['end']:.0f} s"
        yield Condition(action["end"] <= measurement.timeline.end, f"{description} of {measurement.timeline.end}")
    yield from check_unaffected(measurement)


def check_surge(measurement: Measurement) -> Iterator[Condition]:
    timeline, run = measurement.timeline, measurement.run
    surge = measurement.merge_seconds(timeline.event)
    # The servers also answer the excluded generators, which are assumed to get an equal share.
    goodput = surge.answers.total() / len(timeline.event) * len(run.generators) / measurement.generator_count
    share, refusal_ms = goodput / run.parameters.peak_rate, compute_quantile(surge.refusals, 0.99)
    yield Condition(share >= MIN_SURGE_GOODPUT_SHARE, f"goodput {share:.0%} of the peak")
    yield Condition(refusal_ms <= MAX_SURGE_REFUSAL_MS, f"p99 of refusals {refusal_ms} ms")
    recovery = range(timeline.event_end + MAX_RECOVERY_SECONDS, timeline.end)
    yield check_latency(measurement, recovery)
    yield check_no_refusal(measurement, recovery)


def check_fallback(measurement: Measurement) -> Iterator[Condition]:
    timeline = measurement.timeline
    outage = measurement.merge_seconds(timeline.event)
    goodput, refusal_ms = outage.answers.total() / len(timeline.event), compute_quantile(outage.refusals, 0.99)
    yield Condition(goodput > 0, f"the direct path served {goodput:.0f}/s")
    yield Condition(refusal_ms <= MAX_FALLBACK_REFUSAL_MS, f"p99 of refusals {refusal_ms} ms")
    recovery = range(timeline.event_end + MAX_RETURN_SECONDS, timeline.end)
    tally = measurement.merge_seconds(recovery)
    ratio = tally.counts["direct_queries"] / max(1, tally.lookup_count)
    yield Condition(ratio <= MAX_DIRECT_QUERIES_PER_LOOKUP, f"{ratio:.2f} direct queries for a lookup afterwards")
    yield check_latency(measurement, recovery)
    yield check_no_refusal(measurement, recovery)
