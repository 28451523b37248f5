"""The background processes that the steps have started on one host. No other process is ever signalled."""

import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from topology import StepError

POLL_INTERVAL_SECONDS = 0.1
STOP_TIMEOUT_SECONDS = 30
# Indices in /proc/PID/stat, counted from the field after the command's name.
STATE_INDEX, USER_TICKS_INDEX, SYSTEM_TICKS_INDEX, THREAD_COUNT_INDEX, START_TICKS_INDEX = 0, 11, 12, 17, 19


@dataclass(frozen=True)
class Process:
    pid: int
    role: str
    cpu_seconds: float


def wait_until(condition: Callable[[], bool], timeout_seconds: float) -> bool:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() >= deadline:
            return False
        time.sleep(POLL_INTERVAL_SECONDS)
    return True


def sleep_until(unix_seconds: float) -> None:
    time.sleep(max(0, unix_seconds - time.time()))


def read_stat_fields(pid: int) -> list[str]:
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


class ProcessTable:
    """Keeps a file with each process's id and start time, so that a later step cannot mistake a reused id."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        directory.mkdir(parents=True, exist_ok=True)

    def get_log_path(self, name: str) -> Path:
        return self.directory / f"{name}.log"

    def start_process(self, name: str, role: str, command: Sequence[object]) -> subprocess.Popen[bytes]:
        if self.find_process(name):
            raise StepError(f"process {name} is already running")
        with self.get_log_path(name).open("ab") as log:
            arguments = [str(argument) for argument in command]
            child = subprocess.Popen(arguments, stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=0)
        staged_path = self.directory / f"{name}.staged"
        staged_path.write_text(f"{child.pid} {read_stat_fields(child.pid)[START_TICKS_INDEX]} {role}")
        staged_path.replace(self.directory / f"{name}.pid")
        return child

    def find_process(self, name: str) -> Process | None:
        """Returns `None` unless the process is running."""
        try:
            pid, start_ticks, role = (self.directory / f"{name}.pid").read_text().split()
            fields = read_stat_fields(int(pid))
        # A power loss can leave an empty file.
        except (FileNotFoundError, ProcessLookupError, ValueError):
            return None
        has_exited = fields[STATE_INDEX] == "Z" and fields[THREAD_COUNT_INDEX] == "1"
        if has_exited or fields[START_TICKS_INDEX] != start_ticks:
            return None
        tick_count = int(fields[USER_TICKS_INDEX]) + int(fields[SYSTEM_TICKS_INDEX])
        return Process(int(pid), role, tick_count / os.sysconf("SC_CLK_TCK"))

    def list_processes(self) -> dict[str, Process]:
        processes = {path.stem: self.find_process(path.stem) for path in self.directory.glob("*.pid")}
        return {name: process for name, process in processes.items() if process}

    def send_signal(self, name: str, signal_number: signal.Signals) -> None:
        if process := self.find_process(name):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal_number)

    def stop_process(self, name: str, signal_number: signal.Signals = signal.SIGKILL) -> None:
        self.send_signal(name, signal_number)
        if not wait_until(lambda: not self.find_process(name), STOP_TIMEOUT_SECONDS):
            raise StepError(f"process {name} still runs {STOP_TIMEOUT_SECONDS} s after {signal_number.name}")

    def read_log_tail(self, name: str, byte_count: int) -> str:
        with self.get_log_path(name).open("rb") as log:
            log.seek(max(0, os.fstat(log.fileno()).st_size - byte_count))
            return log.read().decode(errors="replace")
