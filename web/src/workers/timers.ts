/** A timer fires up to this much late, by an amount that depends on when the thread last received a message. */
export const TIMER_ERROR_MS = 2;

export function sleep(durationMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, clampTimeout(durationMs)));
}

/** The timer does not keep a Node.js process running. */
export function startBackgroundTimer(callback: () => void, durationMs: number): ReturnType<typeof setTimeout> {
  const timer = setTimeout(callback, durationMs);
  timer.unref?.();
  return timer;
}

/** `setTimeout` fires at once if its duration exceeds 31 bits. */
export function clampTimeout(durationMs: number): number {
  return Math.min(Math.max(0, durationMs), 2 ** 31 - 1);
}

/** Follows a timer that was set {@link TIMER_ERROR_MS} early, and removes its error. */
export function spinUntil(timeMs: number): void {
  while (performance.now() < timeMs);
}
