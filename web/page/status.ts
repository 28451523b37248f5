// The live regions and the progress indicator.

import { getElement } from "./dom.js";
import { formatByteCount, formatMessage } from "./localization.js";

/** Shows `text` in one of the two live regions, clears the other, and hides the progress indicator. `onRetry` adds a button. */
export function showMessage(region: "status" | "alert", text: string, onRetry?: () => void): void {
  for (const id of ["status", "alert"]) getElement(id).textContent = id === region ? text : "";
  getElement("progress").hidden = true;
  Object.assign(getElement("retry"), { hidden: !onRetry, onclick: onRetry ?? null });
}

/** On a small screen the forms can fill the viewport, so that a submission would seem to do nothing. */
export function scrollToOutcome(): void {
  const messages = getElement("messages");
  const firstHit = getElement("hits").firstElementChild;
  for (const element of [firstHit, messages]) {
    const isBelowViewport = element && element.getBoundingClientRect().bottom > innerHeight;
    if (isBelowViewport) element.scrollIntoView({ block: "nearest" });
  }
}

/** The style sheet delays the indicator, so that it appears only during a long wait. */
export function startProgress(messageName: "searching" | "opening" | "locating"): void {
  showMessage("status", formatMessage(messageName));
  updateProgress(0);
  getElement("progress").hidden = false;
}

export function updateProgress(receivedByteCount: number): void {
  getElement("progress-text").textContent = formatMessage("progress", { size: formatByteCount(receivedByteCount) });
}
