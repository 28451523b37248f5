// The guides that the reader has opened by following links, each with an entry in the browser's history. An entry holds
// only its index. Going back forgets a guide, so Forward cannot show it again, and causes no request.

import { getElement } from "./dom.js";
import { eraseGuide } from "./guide-view.js";
import { formatMessage } from "./localization.js";
import { blockPointer } from "./pointer.js";
import { removeFragment } from "./shared-link.js";

interface Entry {
  historyIndex: number;
  /** Absent while the guide is loading, and if it could not be opened. */
  drawGuide?: () => void;
  /** Called if the reader goes back while `drawGuide` is absent. */
  onCancel?: () => void;
  /** If `false`, the search view stays on the screen until `drawGuide` is present. */
  coversView: boolean;
  /** Restores the focus, the position and the open sections of the view that this entry covers. */
  restoreView?: () => void;
}

const guide = getElement("guide");
const backButtons = guide.querySelectorAll<HTMLElement>(".back");
const entries: Entry[] = [];

function getHistoryIndex(): number {
  return typeof history.state === "number" ? history.state : 0;
}

/** Returns the last entry if it has no guide, and otherwise a new one. */
function getPendingEntry(): Entry {
  const lastEntry = entries.at(-1);
  if (lastEntry && !lastEntry.drawGuide) return lastEntry;
  const entry = { historyIndex: getHistoryIndex() + 1, coversView: false };
  // The entry below must not keep the key of a link that has failed.
  removeFragment();
  history.pushState(entry.historyIndex, "");
  entries.push(entry);
  return entry;
}

/** A guide is drawn again when the reader returns to it, so its elements are saved by their indices. */
function saveView(): () => void {
  const listSections = (): HTMLDetailsElement[] => [...getElement("guide-text").querySelectorAll("details")];
  const listLinks = (): Element[] => [...getElement("guide-text").querySelectorAll("a[href]")];
  const [focus, savedScrollY, openStates] = [document.activeElement, scrollY, listSections().map(({ open }) => open)];
  const linkIndex = focus ? listLinks().indexOf(focus) : -1;
  return () => {
    for (const [index, section] of listSections().entries()) section.open = openStates[index] ?? section.open;
    const focusTarget = guide.hidden ? focus : (listLinks()[linkIndex] ?? getElement("guide-title"));
    if (focusTarget instanceof HTMLElement) focusTarget.focus({ preventScroll: true });
    scrollTo(0, savedScrollY);
  };
}

function coverView(entry: Entry): void {
  if (!entry.coversView) Object.assign(entry, { coversView: true, restoreView: saveView() });
  updateView();
  scrollTo(0, 0);
}

/** Adds the history entry of a guide that is loading, so that the browser's Back calls `onCancel` and stays on the page. */
export function reserveEntry(onCancel: () => void): void {
  getPendingEntry().onCancel = onCancel;
}

/** Covers the open guide with the progress of the next one. */
export function showPendingGuide(): void {
  coverView(getPendingEntry());
  backButtons[0]?.focus({ preventScroll: true });
}

export function showGuide(drawGuide: () => void): void {
  coverView(Object.assign(getPendingEntry(), { drawGuide }));
  getElement("guide-title").focus({ preventScroll: true });
}

/** Forgets all guides after the first `keptCount`. */
export function closeGuides(keptCount = 0): void {
  const closedEntries = entries.splice(keptCount);
  const [firstEntry] = closedEntries;
  for (const { drawGuide, onCancel } of closedEntries) if (!drawGuide) onCancel?.();
  if (!firstEntry?.coversView) return;
  updateView();
  firstEntry.restoreView?.();
}

/** Returns to the page's first entry. Back would otherwise do nothing for each guide that `closeGuides` has forgotten. */
export function rewindHistory(): void {
  if (getHistoryIndex() > 0) history.go(-getHistoryIndex());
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
