// The owner's home record, below the search box. It is fetched by an ordinary lookup, when the page loads or else when
// the reader asks for it, and never at a time that depends on a guide.

import type * as Renderer from "../src/renderer/index.js";
import type { LookupResult } from "../src/types.js";
import { getElement } from "./dom.js";
import { describeError } from "./errors.js";
import { openLinkDialog } from "./link-dialog.js";
import { markLinks } from "./link-styles.js";
import { formatMessage, translation } from "./localization.js";
import { settings } from "./settings.js";
import { showMessage } from "./status.js";

export interface HomeOptions {
  /** Resolves to whether the record is fetched without the reader's request. */
  pendingStart: Promise<boolean>;
  fetchRecord: (key: string) => Promise<LookupResult>;
  loadRenderer: () => Promise<typeof Renderer>;
  onKeyLink: (key: string) => void;
}

export interface HomeView {
  /** Replaces a record that may lack an edit with the button that fetches it. A request would show operators the caller. */
  hideOutdatedRecord(): void;
}

/** An edit is in every lookup that starts this long after it. */
const MAX_RECORD_AGE_MS = 60_000;

export function connectHome({ pendingStart, fetchRecord, loadRenderer, onKeyLink }: HomeOptions): HomeView {
  const key = translation.homeKey ?? settings.homeKey;
  if (!key) return { hideOutdatedRecord: () => {} };
  const button = getElement("home-button");
  let isLoading = false;
  /** Absent unless the record is shown. The monotonic clock stops while a device sleeps. */
  let requestTime: { wallMs: number; monotonicMs: number } | undefined;
  /** Returns the message for a failure. */
  const loadHome = async (): Promise<string | undefined> => {
    isLoading = true;
    const startTime = { wallMs: Date.now(), monotonicMs: performance.now() };
    try {
      const [result, { decodeTitle, renderRecord, renderTitle }] = await Promise.all([
        fetchRecord(key),
        loadRenderer(),
      ]);
      if (result.status !== "found") return formatMessage("notFound", { version: result.version });
      const title = decodeTitle(result) ?? "";
      renderTitle(Object.assign(getElement("home-title"), { hidden: !title }), title, result.language);
      const options = { onExternalLink: openLinkDialog, onKeyLink, headingLevel: title ? 3 : 2, messages: translation };
      renderRecord(getElement("home-text"), result, options);
      markLinks(getElement("home-text"));
      requestTime = startTime;
      if (document.activeElement === button) getElement("home").focus();
      button.hidden = true;
      return undefined;
    } catch (error) {
      return describeError(error);
    } finally {
      isLoading = false;
    }
  };
  button.addEventListener("click", async () => {
    if (isLoading) return;
    button.textContent = formatMessage("opening");
    const failure = await loadHome();
    button.textContent = formatMessage("homeButton");
    if (failure) showMessage("alert", failure);
  });
  void pendingStart
    .catch(() => false)
    .then(async (startsNow) => {
      button.hidden = startsNow && !(await loadHome());
    });
  const hideOutdatedRecord = (): void => {
    if (!requestTime) return;
    const ageMs = Math.max(Date.now() - requestTime.wallMs, performance.now() - requestTime.monotonicMs);
    if (ageMs < MAX_RECORD_AGE_MS) return;
    requestTime = undefined;
    getElement("home-text").replaceChildren();
    [getElement("home-title").hidden, button.hidden] = [true, false];
  };
  return { hideOutdatedRecord };
}
