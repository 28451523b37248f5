// The time at the page's origin. Announcements expire by it, since a phone's clock may be wrong by more than their lifetime.

const REQUEST_TIMEOUT_MS = 3000;

/**
 * Resolves to the origin's time minus the device's, or to 0 if the origin does not state its time. A delayed reply makes
 * the result later, so that it cannot prolong an announcement.
 */
export async function measureClockOffsetMs(): Promise<number> {
  const requestedAtMs = Date.now();
  const options = { method: "HEAD", cache: "no-store", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) } as const;
  const headers = await fetch(location.pathname, options).then(
    (response) => response.headers,
    () => new Headers(),
  );
  const originTimeMs = Date.parse(headers.get("date") ?? "");
  return Number.isNaN(originTimeMs) ? 0 : originTimeMs - requestedAtMs;
}
