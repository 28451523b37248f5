// The requests that prepare the lookup after a search, and the rule that keeps their timing independent of the term.
//
// The platform sends a request on threads of its own, which may share a core with the decoder. Only the start of its reply
// shows that a request has left. No work on a term therefore begins until each request has that or has been cancelled.

import type { LookupDriver } from "./lookup-driver.js";
import { clampTimeout } from "./timers.js";

const MIN_TIMEOUT_MS = 1500;
/** On a slow link, the timeout is this multiple of the time that the search's own queries have taken. */
const TIMEOUT_FACTOR = 2;

export class LookupPreparation {
  readonly #controller = new AbortController();
  readonly #startedAtMs = performance.now();
  readonly #departure: Promise<void>;

  /** Call it only while no work on the term runs. */
  constructor(driver: LookupDriver, sendsMasks: boolean) {
    // The next lookup reports any error.
    this.#departure = driver.prepareLookup(sendsMasks, this.#controller.signal).catch(() => {});
  }

  /** After this has resolved, no request of the preparation is waiting to leave, and none will start. */
  async waitForDeparture(): Promise<void> {
    const timeoutMs = Math.max(MIN_TIMEOUT_MS, TIMEOUT_FACTOR * (performance.now() - this.#startedAtMs));
    const timer = setTimeout(() => this.#controller.abort(), clampTimeout(timeoutMs));
    await this.#departure;
    clearTimeout(timer);
  }
}
