// The owner's home record, below the search box. It is fetched by an ordinary lookup, when the page loads or else when
// the reader asks for it, and never at a time that depends on a guide.

import type * as Renderer from "../src/renderer/index.js";
import type { LookupResult } from "../src/types.js";
import { getElement } from "./dom.js";
import { describeError } from "./errors.js";
import { openLinkDialog } from "./link-dialog.js";
import { formatMessage, translation } from "./localization.js";
import { settings } from "./settings.js";
import { showMessage } from "./status.js";

export interface HomeOptions {
  /** Resolves to whether the record is fetched without the reader's request. */
  pendingStart: Promise<boolean>;
  fetchRecord: (key: string) => Promise<LookupResult>;
  pendingRenderer: Promise<typeof Renderer>;
  onKeyLink: (key: string) => void;
}

export function connectHome({ pendingStart, fetchRecord, pendingRenderer, onKeyLink }: HomeOptions): void {
  const key = translation.homeKey ?? settings.homeKey;
  if (!key) return;
  const button = getElement("home-button");
  let isLoading = false;
  /** Returns the message for a failure. */
  const loadHome = async (): Promise<string | undefined> => {
    isLoading = true;
    try {
      const [result, { decodeTitle, renderRecord, renderTitle }] = await Promise.all([
        fetchRecord(key),
        pendingRenderer,
      ]);
      if (result.status !== "found") return formatMessage("notFound", { version: result.version });
      const title = decodeTitle(result) ?? "";
      renderTitle(Object.assign(getElement("home-title"), { hidden: !title }), title, result.language);
      const options = { onExternalLink: openLinkDialog, onKeyLink, headingLevel: title ? 3 : 2, messages: translation };
      renderRecord(getElement("home-text"), result, options);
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
}
