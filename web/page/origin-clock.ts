// The time at the page's origin. Announcements expire by it, since a phone's clock may be wrong by more than their lifetime.

/** An operation waits this long for a new measurement. Later operations use a reply that arrives afterwards. */
const WAIT_TIMEOUT_MS = 3000;
const REQUEST_TIMEOUT_MS = 30_000;
/** The device's clock has been set, or the device has slept, if that clock gains or loses this against the monotonic one. */
const MAX_CLOCK_STEP_MS = 5000;

/**
 * Starts a measurement, and returns a function that resolves to the origin's time minus the device's. That function measures
 * again after a failure or a step of the device's clock, and until then returns the previous result, or 0.
 */
export function trackClockOffset(): () => Promise<number> {
  const readClockOriginMs = (): number => Date.now() - performance.now();
  let [offsetMs, clockOriginMs, hasFailed] = [0, 0, false];
  const startMeasurement = (): Promise<unknown> => {
    const originMs = readClockOriginMs();
    [clockOriginMs, hasFailed] = [originMs, false];
    const measurement = measureClockOffsetMs().then(
      (resultMs) => (offsetMs = originMs === clockOriginMs ? resultMs : offsetMs),
      () => (hasFailed = true),
    );
    return Promise.race([measurement, new Promise((resolve) => setTimeout(resolve, WAIT_TIMEOUT_MS))]);
  };
  let pendingMeasurement = startMeasurement();
  return async () => {
    if (Math.abs(readClockOriginMs() - clockOriginMs) > MAX_CLOCK_STEP_MS) pendingMeasurement = startMeasurement();
    // An origin that is down must not delay every operation.
    else if (hasFailed) void startMeasurement();
    await pendingMeasurement;
    return offsetMs;
  };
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
