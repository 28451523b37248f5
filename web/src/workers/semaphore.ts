// A counting semaphore whose waiters are served in order of arrival.

import { clampTimeout } from "./timers.js";

export class Semaphore {
  #availableCount: number;
  readonly #waiters = new Set<(hasPermit: boolean) => void>();

  constructor(permitCount: number) {
    this.#availableCount = permitCount;
  }

  /** Resolves to `false` if no permit becomes available within `timeoutMs`. */
  async acquirePermit(timeoutMs: number): Promise<boolean> {
    if (this.#availableCount > 0) {
      this.#availableCount--;
      return true;
    }
    return new Promise((resolve) => {
      const endWait = (hasPermit: boolean): void => {
        clearTimeout(timer);
        this.#waiters.delete(endWait);
        resolve(hasPermit);
      };
      const timer = setTimeout(() => endWait(false), clampTimeout(timeoutMs));
      this.#waiters.add(endWait);
    });
  }

  releasePermit(): void {
    const [endWait] = this.#waiters;
    if (endWait) endWait(true);
    else this.#availableCount++;
  }
}
