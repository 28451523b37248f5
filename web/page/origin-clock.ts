// The time at the page's origin. Announcements expire by it, since a phone's clock may be wrong by more than their lifetime.

/** An operation waits this long for a new measurement. Later operations use a reply that arrives afterwards. */
const WAIT_TIMEOUT_MS = 3000;
/** The device's clock has been set, or the device has slept, if that clock gains or loses this against the monotonic one. */
const MAX_CLOCK_STEP_MS = 5000;

/** It starts a measurement when it is created. */
export class OriginClock {
  readonly #fetchOriginTimeMs: () => Promise<number | undefined>;
  #offsetMs = 0;
  #clockOriginMs = 0;
  #hasFailed = false;
  #measurement: Promise<unknown>;
  /** Absent until an operation needs the latest measurement. The page's own downloads may delay that. */
  #limitedWait: Promise<unknown> | undefined;

  /** `fetchOriginTimeMs` resolves to `undefined` if the origin does not state its time. */
  constructor(fetchOriginTimeMs: () => Promise<number | undefined>) {
    this.#fetchOriginTimeMs = fetchOriginTimeMs;
    this.#measurement = this.#startMeasurement();
  }

  /**
   * Resolves to the origin's time minus the device's. It measures again after a failure or a step of the device's clock,
   * and until then returns the previous result, or 0.
   */
  async getOffsetMs(): Promise<number> {
    const hasStepped = Math.abs(readClockOriginMs() - this.#clockOriginMs) > MAX_CLOCK_STEP_MS;
    if (hasStepped || this.#hasFailed) this.#measurement = this.#startMeasurement();
    // An origin that is down must not delay every operation.
    if (hasStepped || !this.#limitedWait) {
      const timeout = new Promise((resolve) => setTimeout(resolve, WAIT_TIMEOUT_MS));
      this.#limitedWait = Promise.race([this.#measurement, timeout]);
    }
    await this.#limitedWait;
    return this.#offsetMs;
  }

  /** Waits for the current measurement, and returns whether `usedOffsetMs` has turned out to be wrong. */
  async waitForCorrection(usedOffsetMs: number): Promise<boolean> {
    await this.#measurement;
    return Math.abs(this.#offsetMs - usedOffsetMs) > MAX_CLOCK_STEP_MS;
  }

  #startMeasurement(): Promise<unknown> {
    const originMs = readClockOriginMs();
    [this.#clockOriginMs, this.#hasFailed] = [originMs, false];
    return this.#measureOffsetMs().then(
      (resultMs) => (this.#offsetMs = originMs === this.#clockOriginMs ? resultMs : this.#offsetMs),
      () => (this.#hasFailed = true),
    );
  }

  /** A delayed reply makes the result later, so that it cannot prolong an announcement. */
  async #measureOffsetMs(): Promise<number> {
    const requestedAtMs = Date.now();
    return ((await this.#fetchOriginTimeMs()) ?? requestedAtMs) - requestedAtMs;
  }
}

function readClockOriginMs(): number {
  return Date.now() - performance.now();
}
