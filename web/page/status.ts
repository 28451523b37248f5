// The live regions and the progress indicator.

import { getElement } from "./dom.js";
import { formatByteCount, formatMessage } from "./localization.js";

/** Shows `text` in one of the two live regions, clears the other, and hides the progress indicator. */
export function showMessage(region: "status" | "alert", text: string): void {
  for (const id of ["status", "alert"]) getElement(id).textContent = id === region ? text : "";
  getElement("progress").hidden = true;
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
