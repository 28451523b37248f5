"""Writes the text table and the files that are imported during a run, on all of a host's cores."""

import json
import multiprocessing
import os
import sys
from collections.abc import Iterable
from multiprocessing.synchronize import Lock
from pathlib import Path

from topology import Size, StepError

sys.path.append(str(Path(__file__).resolve().parents[2] / "reproductions/scale"))
from generate_text_table import generate_records

# The file depends on this number and not on the core count, so that all hosts write the same records.
PART_COUNT = 16
WRITE_BYTES = 1 << 22
RELEASE_SHARE, GROWTH_SHARE = 0.2, 0.1


def write_table(path: Path, corpus: Path, size: Size) -> None:
    write_records(path, corpus, size, range(size.record_count), seed=0, has_titles=True)


def write_release(path: Path, corpus: Path, size: Size, seed: int) -> None:
    """Writes new values for existing records, which keep their titles."""
    write_records(path, corpus, size, range(0, size.record_count, round(1 / RELEASE_SHARE)), seed, has_titles=False)


def write_growth(path: Path, corpus: Path, size: Size, seed: int) -> None:
    """Writes records whose keys neither the table nor the file of another `seed` has."""
    first_index = seed * size.record_count
    indices = range(first_index, first_index + round(size.record_count * GROWTH_SHARE))
    write_records(path, corpus, size, indices, seed, has_titles=True)


def write_records(path: Path, corpus: Path, size: Size, indices: range, seed: int, has_titles: bool) -> None:
    def generate_lines(part_index: int) -> Iterable[str]:
        part = indices[part_index::PART_COUNT]
        # The limit on a value is that of the table's largest, which an import's values must not exceed.
        max_length = None if seed == 0 else 3 * size.record_bytes
        for index, record in zip(
            part, generate_records(corpus, len(part), size.record_bytes, seed * PART_COUNT + part_index)
        ):
            record |= {"key": f"guide/{index:07d}", "value": record["value"][:max_length]}
            if not has_titles:
                del record["title"]
            yield json.dumps(record) + "\n"

    def write_parts(part_indices: range, lock: Lock) -> None:
        for part_index in part_indices:
            lines = iter(generate_lines(part_index))
            while batch := [line for _, line in zip(range(WRITE_BYTES // size.record_bytes + 1), lines)]:
                with lock, path.open("a") as file:
                    file.write("".join(batch))

    path.write_text("")
    context, worker_count = multiprocessing.get_context("fork"), min(PART_COUNT, len(os.sched_getaffinity(0)))
    lock = context.Lock()
    parts = [range(index, PART_COUNT, worker_count) for index in range(worker_count)]
    workers = [context.Process(target=write_parts, args=(part_indices, lock)) for part_indices in parts]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
    if any(worker.exitcode for worker in workers):
        raise StepError(f"cannot write {path}")
