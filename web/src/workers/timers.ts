export function sleep(durationMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, clampTimeout(durationMs)));
}

/** `setTimeout` fires at once if its duration exceeds 31 bits. */
export function clampTimeout(durationMs: number): number {
  return Math.min(Math.max(0, durationMs), 2 ** 31 - 1);
}
