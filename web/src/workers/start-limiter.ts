// Staggers a burst of operations in a browser, where all would otherwise send their heads before any sends its query.

import { Semaphore } from "./semaphore.js";

export const MAX_STARTING_COUNT = 32;
/**
 * A start ends once this many of its requests have passed the browser's queue. Starts thereby follow the speed of that
 * queue, and not that of a version or of two slow operators, for which the operation may then wait.
 */
export const START_REPLY_COUNT = 3;
/** An operation that gets fewer replies delays the others by at most this long. */
export const MAX_START_DURATION_MS = 1000;

export class StartLimiter {
  readonly #permits = new Semaphore(MAX_STARTING_COUNT);

  /**
   * Waits for at most `timeoutMs` until fewer than `MAX_STARTING_COUNT` operations are starting. Resolves to a function
   * that ends this start before `MAX_START_DURATION_MS` does, and that may be called repeatedly.
   */
  async beginStart(timeoutMs: number): Promise<() => void> {
    let hasPermit = await this.#permits.acquirePermit(timeoutMs);
    const endStart = (): void => {
      clearTimeout(timer);
      if (hasPermit) this.#permits.releasePermit();
      hasPermit = false;
    };
    const timer = setTimeout(endStart, MAX_START_DURATION_MS);
    return endStart;
  }
}
