// The time at the page's origin. Announcements expire by it, since a phone's clock may be wrong by more than their lifetime.

/** An operation waits this long for a new measurement. Later operations use a reply that arrives afterwards. */
const WAIT_TIMEOUT_MS = 3000;
const REQUEST_TIMEOUT_MS = 30_000;
/** The device's clock has been set, or the device has slept, if that clock gains or loses this against the monotonic one. */
const MAX_CLOCK_STEP_MS = 5000;

/** It starts a measurement when it is created. */
export class OriginClock {
  #offsetMs = 0;
  #clockOriginMs = 0;
  #hasFailed = false;
  #measurement = this.#startMeasurement();
  /** Absent until an operation needs the latest measurement. The page's own downloads may delay that. */
  #limitedWait: Promise<unknown> | undefined;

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
    return measureClockOffsetMs().then(
      (resultMs) => (this.#offsetMs = originMs === this.#clockOriginMs ? resultMs : this.#offsetMs),
      () => (this.#hasFailed = true),
    );
  }
}

function readClockOriginMs(): number {
  return Date.now() - performance.now();
}

/**
 * Resolves to 0 if the origin does not state its time. A delayed reply makes the result later, so that it cannot prolong
 * an announcement.
 */
async function measureClockOffsetMs(): Promise<number> {
  const requestedAtMs = Date.now();
  const options = { method: "HEAD", cache: "no-store", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) } as const;
  const { headers, ok } = await fetch(location.pathname, options);
  const originTimeMs = Date.parse(headers.get("date") ?? "");
  if (!Number.isNaN(originTimeMs)) return originTimeMs - requestedAtMs;
  if (!ok) throw new Error("the origin has refused the request");
  return 0;
}
