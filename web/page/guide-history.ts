// The guides that the reader has opened by following links, each with an entry in the browser's history. An entry holds
// only its index. Going back forgets a guide, so Forward cannot show it again, and causes no request.

import { getElement } from "./dom.js";
import { eraseGuide } from "./guide-view.js";
import { formatMessage } from "./localization.js";
import { blockPointer } from "./pointer.js";

interface Entry {
  historyIndex: number;
  /** Absent while the guide is loading, and if it could not be opened. */
  drawGuide?: () => void;
  /** Called if the reader goes back while `drawGuide` is absent. */
  onCancel?: () => void;
  /** The state of the view that this entry covers. */
  previousFocus: Element | null;
  previousScrollY: number;
}

const guide = getElement("guide");
const backButtons = guide.querySelectorAll<HTMLElement>(".back");
const entries: Entry[] = [];

function getHistoryIndex(): number {
  return typeof history.state === "number" ? history.state : 0;
}

function pushEntry(): Entry {
  const entry = {
    historyIndex: getHistoryIndex() + 1,
    previousFocus: document.activeElement,
    previousScrollY: scrollY,
  };
  history.pushState(entry.historyIndex, "");
  entries.push(entry);
  return entry;
}

/** Covers the open guide with the progress of the next one. */
export function showPendingGuide(onCancel: () => void): void {
  pushEntry().onCancel = onCancel;
  updateView();
  backButtons[0]?.focus();
  scrollTo(0, 0);
}

export function showGuide(drawGuide: () => void): void {
  const lastEntry = entries.at(-1);
  (lastEntry && !lastEntry.drawGuide ? lastEntry : pushEntry()).drawGuide = drawGuide;
  updateView();
  getElement("guide-title").focus();
  scrollTo(0, 0);
}

/** Forgets all guides after the first `keptCount`. */
export function closeGuides(keptCount = 0): void {
  const closedEntries = entries.splice(keptCount);
  const [firstEntry] = closedEntries;
  if (!firstEntry) return;
  for (const { drawGuide, onCancel } of closedEntries) if (!drawGuide) onCancel?.();
  updateView();
  const focusTarget = keptCount > 0 ? getElement("guide-title") : firstEntry.previousFocus;
  if (focusTarget instanceof HTMLElement) focusTarget.focus({ preventScroll: true });
  scrollTo(0, firstEntry.previousScrollY);
}

function updateView(): void {
  const entry = entries.at(-1);
  const isPending = entry !== undefined && !entry.drawGuide;
  eraseGuide();
  guide.hidden = !entry;
  getElement("search-view").hidden = !guide.hidden;
  getElement("guide-content").hidden = isPending;
  // A screen reader may repeat a live region that is inserted again.
  const [messages, nextElement] = [getElement("messages"), getElement(isPending ? "guide-content" : "hits-label")];
  if (messages.nextElementSibling !== nextElement) nextElement.before(messages);
  for (const button of backButtons) {
    button.textContent = formatMessage(entries.length > 1 ? "backToGuideButton" : "backButton");
  }
  entry?.drawGuide?.();
  blockPointer();
}

for (const button of backButtons) {
  button.addEventListener("click", () => {
    // A second activation must not leave the page.
    if (entries.length === 0) return;
    closeGuides(entries.length - 1);
    history.back();
  });
}
// The browser would restore the position that the guide had when its history entry was added.
history.scrollRestoration = "manual";
addEventListener("popstate", () => {
  closeGuides(entries.filter(({ historyIndex }) => historyIndex <= getHistoryIndex()).length);
});
