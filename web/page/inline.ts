// The script inside index.html. It runs before the first paint, while main.js may still be loading.

import { connectClearButton } from "./clear-button.js";
import { getElement } from "./dom.js";
import { formatMessage, translateDocument } from "./localization.js";
import { startPrefetch } from "./prefetch.js";
import { settings } from "./settings.js";
import { showMessage, startProgress } from "./status.js";

/** A script's request has no progress events, so this allows for the slowest links. The page still starts if it arrives later. */
const MAIN_SCRIPT_TIMEOUT_MS = 60_000;

startPrefetch();
connectClearButton();

/** Leaves the latest submission for main.js, which stops the event before it reaches this listener. */
addEventListener("submit", (event) => {
  event.preventDefault();
  const form = event.target as HTMLFormElement;
  for (const otherForm of document.forms) delete otherForm.dataset.submittedText;
  form.dataset.submittedText = form.querySelector("input")?.value;
  startProgress(form.id === "search-form" ? "searching" : "opening");
});

const mainScriptTimer = setTimeout(reportStartFailure, MAIN_SCRIPT_TIMEOUT_MS);
getElement("main-script").addEventListener("load", () => clearTimeout(mainScriptTimer));
getElement("main-script").addEventListener("error", reportStartFailure);

function reportStartFailure(): void {
  const showFailure = (): void => showMessage("alert", formatMessage("errorStart"));
  clearTimeout(mainScriptTimer);
  addEventListener("submit", showFailure);
  if (document.readyState === "loading") addEventListener("load", showFailure);
  else showFailure();
}

// Unlike DOMContentLoaded, this does not wait for main.js.
document.addEventListener("readystatechange", prepareDocument, { once: true });

function prepareDocument(): void {
  translateDocument();
  getElement("kind-field").hidden = !settings.clinicPrefixes?.length;
  if (settings.nearbyPrefix) getElement("nearby").hidden = false;
  else getElement("nearby").remove();
}
