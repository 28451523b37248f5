// When a client may close its connections, or its process may exit.

import { clampTimeout, sleep, spinUntil, TIMER_ERROR_MS } from "./timers.js";

/**
 * Connections close a whole number of these intervals after the last activity. Operators therefore cannot measure
 * shorter work that the application does with a result before it calls `close` or exits.
 */
const CLOSE_INTERVAL_MS = 250;

export class ActivityTracker {
  readonly #timeoutMs: number;
  readonly #closesConnections: boolean;
  /** Lookups, searches and preparations. */
  #taskCount = 0;
  /** These may outlive their tasks. */
  #requestCount = 0;
  #lastTaskEndMs: number | undefined;
  #lastRequestEndMs = 0;
  #notifyChange: (() => void) | undefined;
  #pendingCloseTime: Promise<void> | undefined;

  constructor(timeoutMs: number, closesConnections: boolean) {
    this.#timeoutMs = timeoutMs;
    this.#closesConnections = closesConnections;
  }

  /** Returns the function that ends the task. */
  beginTask(): () => void {
    this.#taskCount++;
    return () => {
      this.#lastTaskEndMs = performance.now();
      if (--this.#taskCount === 0) this.#notifyChange?.();
    };
  }

  trackRequest<T>(request: Promise<T>): Promise<T> {
    this.#requestCount++;
    return request.finally(() => {
      this.#lastRequestEndMs = performance.now();
      if (--this.#requestCount === 0) this.#notifyChange?.();
    });
  }

  /**
   * Waits for all tasks, then for their requests, since cancelling one would reveal when a result verified, and then
   * for the interval. The last two take at most the timeout.
   */
  waitForCloseTime(): Promise<void> {
    this.#pendingCloseTime ??= this.#waitUntilIdle().finally(() => {
      this.#pendingCloseTime = undefined;
    });
    return this.#pendingCloseTime;
  }

  async #waitUntilIdle(): Promise<void> {
    for (;;) {
      while (this.#taskCount > 0) await this.#waitForChange(Infinity);
      const taskEndMs = this.#lastTaskEndMs;
      if (taskEndMs === undefined) return;
      const cutoffMs = taskEndMs + Math.max(0, this.#timeoutMs - CLOSE_INTERVAL_MS);
      if (this.#requestCount > 0 && performance.now() < cutoffMs) {
        await this.#waitForChange(cutoffMs - performance.now());
        continue;
      }
      if (!this.#closesConnections) return;
      const endMs = this.#requestCount > 0 ? cutoffMs : Math.min(Math.max(taskEndMs, this.#lastRequestEndMs), cutoffMs);
      const closeMs = endMs + CLOSE_INTERVAL_MS * (1 + Math.floor((performance.now() - endMs) / CLOSE_INTERVAL_MS));
      await sleep(closeMs - TIMER_ERROR_MS - performance.now());
      if (this.#taskCount > 0 || this.#lastTaskEndMs !== taskEndMs) continue;
      spinUntil(closeMs);
      return;
    }
  }

  #waitForChange(timeoutMs: number): Promise<void> {
    return new Promise((resolve) => {
      const timer = timeoutMs === Infinity ? undefined : setTimeout(resolve, clampTimeout(timeoutMs));
      this.#notifyChange = () => {
        clearTimeout(timer);
        resolve();
      };
    });
  }
}
