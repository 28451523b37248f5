// How long the device suspends this process, as under a CPU quota. It follows `stall_monitor.rs` in `tpir-client`.

import { readFileSync } from "node:fs";

const SAMPLE_INTERVAL_MS = 5;
/** A timer that is later than this has waited for more than another thread's time slice. */
const MIN_STALL_MS = 20;
const MAX_STALL_AGE_MS = 2000;
/** The least time for which a process is assumed to run between two suspensions. */
const MIN_RUN_MS = 2;
const MAX_ALLOWANCE_MS = 1000;

/**
 * The process's CPU time would include the decoder's, which depends on keys. Without Linux's counter, all time counts
 * as work.
 */
function readThreadCpuMs(): number {
  try {
    return Number.parseInt(readFileSync("/proc/thread-self/schedstat", "utf8"), 10) / 1e6;
  } catch {
    return performance.now();
  }
}

export class StallMonitor {
  #stalls: { endMs: number; durationMs: number }[] = [];
  #taskCount = 0;
  #sampledAtMs = 0;
  #timer: ReturnType<typeof setInterval> | undefined;

  readonly #readCpuMs: () => number;

  constructor(readCpuMs: () => number = readThreadCpuMs) {
    this.#readCpuMs = readCpuMs;
  }

  async sampleDuring<T>(task: Promise<T>): Promise<T> {
    if (this.#taskCount++ === 0) {
      let sampledCpuMs = this.#readCpuMs();
      this.#sampledAtMs = performance.now();
      this.#timer = setInterval(() => {
        const [endMs, cpuMs] = [performance.now(), this.#readCpuMs()];
        // A timer is also late while this thread works.
        const durationMs = endMs - this.#sampledAtMs - SAMPLE_INTERVAL_MS - (cpuMs - sampledCpuMs);
        [this.#sampledAtMs, sampledCpuMs] = [endMs, cpuMs];
        if (durationMs >= MIN_STALL_MS) this.#stalls = [...this.#listRecentStalls(), { endMs, durationMs }];
      }, SAMPLE_INTERVAL_MS);
    }
    try {
      return await task;
    } finally {
      if (--this.#taskCount === 0) clearInterval(this.#timer);
    }
  }

  /** Excludes from the current sample a time for which this thread has chosen to wait. */
  excludeTime(durationMs: number): void {
    this.#sampledAtMs += durationMs;
  }

  /** Returns the time for which the process may be suspended while it runs for `runMs`. One stall predicts no other. */
  estimateAllowanceMs(runMs: number): number {
    const durations = this.#listRecentStalls().map(({ durationMs }) => durationMs);
    const secondLongestMs = durations.sort((left, right) => right - left)[1] ?? 0;
    return Math.min((secondLongestMs * runMs) / MIN_RUN_MS, MAX_ALLOWANCE_MS);
  }

  #listRecentStalls(): { endMs: number; durationMs: number }[] {
    return this.#stalls.filter(({ endMs }) => performance.now() < endMs + MAX_STALL_AGE_MS);
  }
}
