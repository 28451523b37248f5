// A counting semaphore that lets some operations finish in time even if more arrive than the thread can run.

import { clampTimeout } from "./timers.js";

/**
 * Waiters are served in order of arrival, but those that have used half of their timeout come last. Every operation
 * would otherwise start just before its deadline.
 *
 * Node.js grants one permit in each turn of the event loop, so new operations get only the CPU time that the running
 * ones leave.
 */
export class Semaphore {
  #availableCount: number;
  readonly #waiters = new Set<(hasPermit: boolean) => void>();
  readonly #lateWaiters = new Set<(hasPermit: boolean) => void>();
  #hasGrantedInTurn = false;

  constructor(permitCount: number) {
    this.#availableCount = permitCount;
  }

  /** Resolves to `false` if no permit becomes available within `timeoutMs`. */
  acquirePermit(timeoutMs: number): Promise<boolean> {
    return new Promise((resolve) => {
      const endWait = (hasPermit: boolean): void => {
        clearTimeout(timer);
        clearTimeout(demotionTimer);
        this.#waiters.delete(endWait);
        this.#lateWaiters.delete(endWait);
        resolve(hasPermit);
      };
      const timer = setTimeout(() => endWait(false), clampTimeout(timeoutMs));
      const demoteWaiter = (): void => {
        this.#waiters.delete(endWait);
        this.#lateWaiters.add(endWait);
      };
      const demotionTimer = setTimeout(demoteWaiter, clampTimeout(timeoutMs / 2));
      this.#waiters.add(endWait);
      this.#grantPermit();
    });
  }

  releasePermit(): void {
    this.#availableCount++;
    this.#grantPermit();
  }

  #grantPermit(): void {
    const [endWait] = this.#waiters.size > 0 ? this.#waiters : this.#lateWaiters;
    if (!endWait || this.#availableCount === 0 || this.#hasGrantedInTurn) return;
    this.#availableCount--;
    endWait(true);
    if (typeof setImmediate !== "function") return;
    this.#hasGrantedInTurn = true;
    setImmediate(() => {
      this.#hasGrantedInTurn = false;
      this.#grantPermit();
    });
  }
}
