// The hard deadline on the decoder worker's jobs. The network worker continues at the deadline, finished or not.

import { sleep, spinUntil, TIMER_ERROR_MS } from "./timers.js";

/** Allows for the messages to and from the decoder worker, and for its garbage collection. */
const MESSAGE_DELAY_MS = 10;
/** Bounds the effect of a suspended process on the deadline. */
const MAX_EXTENSION_INTERVAL_COUNT = 8;
/** Concurrent operations stop while the thread is blocked, so they get this long between two batches. */
const BATCHING_DELAY_MS = 50;

export interface Job<T> {
  /** The time that `run` may take, with preemptions. None of these times depends on a key. */
  delayMs: number;
  /** The part of `delayMs` that is CPU time. A batch needs the rest only once. */
  costMs: number;
  /** Further time for a device that may suspend the decoder. */
  allowanceMs: number;
  /** Whether other operations are running, whose jobs could join this one's batch. */
  isConcurrent?: boolean;
  /** Starts the work that is the same for every key. */
  prepare(): Promise<void>;
  /** Starts the work that depends on a key. */
  run(): Promise<T>;
}

export interface JobOutcome<T> {
  isLate: boolean;
  /** Has settled unless `isLate`. */
  output: Promise<T>;
}

/** Runs nothing on this thread until `timeMs`, and resolves once the messages that arrived meanwhile have been handled. */
export type BlockThread = (timeMs: number) => Promise<void>;

/**
 * The decoder has one thread, so a job behind another would start at a time that depends on the other's key. Jobs that
 * arrive before the current deadline therefore wait for it, and then run as one batch with one deadline.
 */
export class DecoderQueue {
  #queue: { job: Job<unknown>; resolve(outcome: JobOutcome<unknown>): void }[] = [];
  #isRunning = false;
  /** Includes late ones. */
  #unfinishedJobCount = 0;
  readonly #blockThread: BlockThread | undefined;

  constructor(blockThread?: BlockThread) {
    this.#blockThread = blockThread;
  }

  runJob<T>(job: Job<T>): Promise<JobOutcome<T>> {
    return new Promise((resolve) => {
      this.#queue.push({ job, resolve: (outcome) => resolve(outcome as JobOutcome<T>) });
      if (!this.#isRunning) void this.#runBatches();
    });
  }

  async #runBatches(): Promise<void> {
    this.#isRunning = true;
    while (this.#queue.length > 0) {
      if (this.#blockThread && this.#queue.some(({ job }) => job.isConcurrent)) await sleep(BATCHING_DELAY_MS);
      const batch = this.#queue.splice(0);
      const findMaximum = (getValue: (job: Job<unknown>) => number): number =>
        batch.reduce((maximum, { job }) => Math.max(maximum, getValue(job)), 0);
      const marginMs = MESSAGE_DELAY_MS + findMaximum((job) => job.delayMs - job.costMs);
      const intervalMs = batch.reduce((sum, { job }) => sum + job.costMs, marginMs) / 2;
      const allowanceMs = findMaximum((job) => job.allowanceMs);
      // Behind a late job, the end of the preparation would show that job's duration.
      let hasBegun = this.#unfinishedJobCount > 0;
      const preparations = batch.map(({ job }) => job.prepare());
      const prepared = Promise.allSettled(preparations).then(() => (hasBegun = true));
      const startJobs = (): JobOutcome<unknown>[] =>
        batch.map(({ job }, index) => this.#trackOutput(preparations[index], job.run()));
      let outcomes: JobOutcome<unknown>[];
      if (this.#blockThread) {
        // A blocked thread would not see the preparation end, so the work on the keys starts after it.
        const startMs = performance.now();
        if (!hasBegun) await prepared;
        const extensionCount = Math.min(countIntervals(startMs, intervalMs), MAX_EXTENSION_INTERVAL_COUNT);
        const deadlineMs = performance.now() + allowanceMs + intervalMs * (1 + extensionCount);
        outcomes = startJobs();
        await this.#blockThread(deadlineMs);
      } else {
        outcomes = startJobs();
        await waitForDeadline(intervalMs, allowanceMs, () => hasBegun);
      }
      for (const [index, outcome] of outcomes.entries()) batch[index]?.resolve({ ...outcome });
    }
    this.#isRunning = false;
  }

  #trackOutput<T>(preparation: Promise<void> | undefined, run: Promise<T>): JobOutcome<T> {
    const outcome = { isLate: true, output: Promise.all([preparation, run]).then(([, output]) => output) };
    this.#unfinishedJobCount++;
    void Promise.allSettled([run, outcome.output]).then(() => {
      outcome.isLate = false;
      this.#unfinishedJobCount--;
    });
    return outcome;
  }
}

/**
 * Waits for whole intervals until the work has begun, and then for as many again: a decoder that is slow to begin is
 * likely to be preempted.
 */
async function waitForDeadline(intervalMs: number, allowanceMs: number, hasBegun: () => boolean): Promise<void> {
  const startMs = performance.now();
  do await sleep(intervalMs);
  while (!hasBegun());
  // The decoder's reply shifts this thread's timers, so the end is a whole number of intervals after the start.
  const intervalCount = countIntervals(startMs, intervalMs);
  const deadlineMs =
    startMs + allowanceMs + intervalMs * (intervalCount + Math.min(intervalCount, MAX_EXTENSION_INTERVAL_COUNT));
  await sleep(deadlineMs - TIMER_ERROR_MS - performance.now());
  spinUntil(deadlineMs);
}

function countIntervals(startMs: number, intervalMs: number): number {
  return Math.max(1, Math.round((performance.now() - startMs) / intervalMs));
}
