// The open guide. Closing it removes its content from the document, so neither Forward nor Back can show it again.

import type { LookupResult } from "../src/browser.js";
import { isolateValues } from "./content/direction.js";
import { selectTableLayouts } from "./content/table.js";
import { renderText } from "./content/text.js";
import { getElement } from "./dom.js";
import { closeLinkDialog } from "./link-dialog.js";
import { formatMessage } from "./localization.js";
import { blockPointer } from "./pointer.js";

const guide = getElement("guide");
const downloadLink = getElement<HTMLAnchorElement>("guide-download");
let focusBeforeGuide: Element | null = null;
let scrollYBeforeGuide = 0;
let viewportWidth = innerWidth;

export function showGuide(key: string, record: LookupResult & { status: "found" }): void {
  const text = decodeText(record.value);
  getElement("guide-title").textContent = record.title || key;
  isolateValues(getElement("guide-title"));
  getElement("guide-verification").textContent = formatMessage("verified", { version: record.version });
  getElement("guide-key").textContent = key;
  isolateValues(getElement("guide-key"));
  getElement("guide-text").replaceChildren(text === undefined ? "" : renderText(text));
  getElement("guide-binary").hidden = text !== undefined;
  if (text === undefined) {
    downloadLink.href = URL.createObjectURL(new Blob([record.value], { type: "application/octet-stream" }));
  }
  focusBeforeGuide = document.activeElement;
  scrollYBeforeGuide = scrollY;
  switchView(true);
  selectTableLayouts(guide);
  getElement("guide-title").focus();
  scrollTo(0, 0);
  if (history.state === null) history.pushState("guide", "");
}

export function clearGuide(): void {
  if (guide.hidden) return;
  closeLinkDialog();
  for (const id of ["guide-title", "guide-verification", "guide-key", "guide-text"]) getElement(id).replaceChildren();
  URL.revokeObjectURL(downloadLink.href);
  downloadLink.href = "./";
  switchView(false);
  if (focusBeforeGuide instanceof HTMLElement) focusBeforeGuide.focus({ preventScroll: true });
  scrollTo(0, scrollYBeforeGuide);
  focusBeforeGuide = null;
}

function switchView(isGuideVisible: boolean): void {
  guide.hidden = !isGuideVisible;
  getElement("search-view").hidden = isGuideVisible;
  blockPointer();
}

function decodeText(bytes: Uint8Array): string | undefined {
  try {
    return new TextDecoder("utf-8", { fatal: true }).decode(bytes);
  } catch {
    return undefined;
  }
}

for (const button of guide.querySelectorAll(".back")) {
  button.addEventListener("click", () => {
    // A second activation must not leave the page.
    if (guide.hidden) return;
    clearGuide();
    history.back();
  });
}
// The browser would restore the position that the guide had when its history entry was added.
history.scrollRestoration = "manual";
addEventListener("popstate", clearGuide);
addEventListener("resize", () => {
  // A phone's toolbar changes the height during scrolling.
  if (innerWidth !== viewportWidth) selectTableLayouts(guide);
  viewportWidth = innerWidth;
});
