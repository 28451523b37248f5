"""The topology, the histograms and the verdicts, on constructed journals."""

import contextlib
import dataclasses
import io
import json
import math
import tempfile
import unittest
from collections import Counter
from pathlib import Path

from histograms import Tally, reduce_history, summarize_phases
from report import print_run
from results import HostResult, RunParameters, RunResult
from topology import OPERATOR_IDS, Topology, load_size

SIZE_DIRECTORY = Path(__file__).parent / "sizes"
SIZE = load_size(SIZE_DIRECTORY / "rehearsal.toml")


def create_run(scenario, get_tally=lambda generator_index, second: None, stolen_cores=()):
    """The event is in 10..30 s. Unless `get_tally` returns another tally, a second has 100 answers of 50 ms."""
    parameters, topology, journals = RunParameters(scenario, 0, 200, 20), Topology(SIZE), []
    seconds, generator_indices = range(parameters.timeline.end), topology.list_hosts("generator")
    for index in range(len(topology.host_roles)):
        journal, cores = HostResult(), {"stolen": dict(zip(generator_indices, stolen_cores)).get(index, 0)}
        header = {"parameters": dataclasses.asdict(parameters), "size": dataclasses.asdict(SIZE), "index": index}
        journal.entries["host"] = [{**header, "kernels": [], "has_gfni": True}]
        journal.entries["sample"] = [{"second": second, "cores": cores, "is_cut_off": False} for second in seconds]
        journal.entries["end"] = [len(seconds)]
        if index in generator_indices:
            tallies = [get_tally(generator_indices.index(index), s) or Tally(Counter({50: 100})) for s in seconds]
            load = {"checked": 1, "unchecked": 0, "violations": 0, "edits": 0, "examples": [], "refusal_reasons": {}}
            journal.entries["load"] = [{**load, "tallies": dict(enumerate(tally.to_json() for tally in tallies))}]
        journals.append(journal)
    return RunResult(journals)


def get_verdict(run):
    with contextlib.redirect_stdout(io.StringIO()):
        return print_run(run, has_details=True)


def create_slow_seconds(seconds, slow_count=100):
    tally = Tally(Counter({50: 100 - slow_count, 2000: slow_count}))
    return lambda generator_index, second: tally if second in seconds else None


class VerdictTest(unittest.TestCase):
    def test_every_shard_survives_the_loss_of_the_fault_targets(self):
        topology = Topology(dataclasses.replace(SIZE, shard_count=2, replica_count=2))
        nodes = [node for node in topology.list_nodes("scan") if topology.host_roles[node.host_index] == "operator"]
        expected = {(operator_id, shard) for operator_id in OPERATOR_IDS for shard in range(2)}
        self.assertEqual({(node.operator_id, node.index % 2) for node in nodes}, expected)

    def test_large_sizes_stay_within_their_cores(self):
        for name in "production", "production-sharded", "reference":
            topology, cores = Topology(load_size(SIZE_DIRECTORY / f"{name}.toml")), Counter()
            for role in topology.host_roles:
                cores[role] += topology.get_core_count(role)
            self.assertEqual((cores["operator"] + cores["fault-target"], cores["relay"]), (7 * 24, 80))

    def test_a_history_is_rounded_up_and_a_refusal_is_infinitely_slow(self):
        outcomes = [(250_000, {"answered": {}}), (250_001, {"answered": {}})]
        outcomes += [(3000, {"refused": {"reason": "overloaded"}}), (10**7, {"refused": {"reason": "timed_out"}})]
        times = {"scheduled_us": 10**6, "started_us": 10**6, "attempt_count": 1}
        lookups = [{**times, "finished_us": 10**6 + latency, "outcome": outcome} for latency, outcome in outcomes]
        with tempfile.NamedTemporaryFile("w") as file:
            print(*(json.dumps({"lookup": lookup}) for lookup in lookups), sep="\n", file=file, flush=True)
            tally = reduce_history(Path(file.name))[1]
        self.assertEqual([tally.compute_latency_ms(quantile) for quantile in (0.25, 0.5, 0.75)], [250, 255, math.inf])
        self.assertEqual((tally.refusals, tally.counts["timeouts"]), ({3: 1}, 1))

    def test_recovery_may_take_two_seconds_but_not_three(self):
        for seconds, expected in (range(10, 12), "met"), (range(10, 13), "missed"), (range(44, 45), "missed"):
            self.assertEqual(get_verdict(create_run("liars", create_slow_seconds(seconds))), expected, seconds)

    def test_one_refusal_misses_the_target(self):
        tally = Tally(Counter({50: 100}), Counter({5: 1}))
        run = create_run("steady", lambda index, second: tally if (index, second) == (0, 20) else None)
        self.assertEqual(get_verdict(run), "missed")

    def test_only_stolen_time_or_start_delay_excludes_a_generator_and_only_up_to_the_spares(self):
        for delay_ms, stolen_cores, expected in (
            (20, [0.5], "missed"),
            (25, [], "met"),
            (20, [0.6], "met"),
            (25, [0, 0.6], "inconclusive"),
        ):
            tally = Tally(Counter({900: 100}), start_delays=Counter({delay_ms: 100}))
            run = create_run("steady", lambda index, second, tally=tally: None if index else tally, stolen_cores)
            self.assertEqual(get_verdict(run), expected, (delay_ms, stolen_cores))

    def test_a_violation_counts_at_an_excluded_generator(self):
        run = create_run("steady", stolen_cores=[2])
        run.list_entries("load")[0]["violations"] = 1
        self.assertEqual(get_verdict(run), "violation")

    def test_a_dead_relay_exempts_only_its_share_while_it_is_down(self):
        for seconds, slow_count, expected in (
            (range(10, 30), 33, "met"),
            (range(10, 30), 36, "missed"),
            ([40], 33, "missed"),
        ):
            run = create_run("relay-dies", create_slow_seconds(seconds, slow_count))
            for kind, second in ("kill", 10), ("start", 30):
                action = {"kind": kind, "name": "relay-0", "role": "relay", "start": second, "end": second}
                run.hosts[0].entries["action"].append(action)
            self.assertEqual(get_verdict(run), expected, (seconds, slow_count))

    def test_a_run_without_its_fault_or_a_server_s_journal_is_invalid(self):
        self.assertEqual([get_verdict(create_run(name)) for name in ("silent-hosts", "power-loss")], ["invalid"] * 2)
        run = create_run("steady")
        run.hosts[4].entries["end"].clear()
        self.assertEqual(get_verdict(run), "invalid")

    def test_phases_cover_the_relayed_answers_of_the_given_seconds(self):
        def create_lookup(second, outcome):
            scheduled_us = second * 10**6
            queries = {"start_us": scheduled_us + 3000, "end_us": scheduled_us + 7000}
            times = {"scheduled_us": scheduled_us, "started_us": scheduled_us + 1000}
            return {**times, "finished_us": scheduled_us + 15_000, "relayed_queries": queries, "outcome": {outcome: {}}}

        lookups = [create_lookup(*case) for case in [(0, "answered"), (1, "answered"), (1, "refused"), (2, "answered")]]
        with tempfile.NamedTemporaryFile("w") as history:
            history.writelines(json.dumps({"lookup": lookup}) + "\n" for lookup in lookups)
            history.flush()
            totals = summarize_phases(Path(history.name), range(1, 3))
        self.assertEqual(totals, {15: [2, 2000, 4000, 8000, 16_000]})
