// Staggers a burst of operations in a browser, where all would otherwise send their heads before any sends its query.

import { Semaphore } from "./semaphore.js";

export const MAX_STARTING_COUNT = 32;
/** An operation that waits for a version or for an operator delays the others by at most this long. */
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
