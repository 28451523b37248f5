// The second tap of a double tap must not reach a control that the first tap revealed.

/** Longer than the interval of a double tap. */
const POINTER_BLOCK_MS = 600;

let pointerBlockTimer: ReturnType<typeof setTimeout> | undefined;

export function blockPointer(): void {
  document.body.classList.add("pointer-blocked");
  clearTimeout(pointerBlockTimer);
  pointerBlockTimer = setTimeout(() => document.body.classList.remove("pointer-blocked"), POINTER_BLOCK_MS);
}
