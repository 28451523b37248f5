// The script inside index.html. It runs before the first paint, while main.js may still be loading.

import { getElement } from "./dom.js";
import { formatMessage, translateDocument } from "./localization.js";
import { startPrefetch } from "./prefetch.js";
import { settings } from "./settings.js";
import { showMessage, startProgress } from "./status.js";

startPrefetch();

/** Leaves the latest submission for main.js, which stops the event before it reaches this listener. */
addEventListener("submit", (event) => {
  event.preventDefault();
  const form = event.target as HTMLFormElement;
  for (const otherForm of document.forms) delete otherForm.dataset.submittedText;
  form.dataset.submittedText = form.querySelector("input")?.value;
  startProgress(form.id === "search-form" ? "searching" : "opening");
});

getElement("main-script").addEventListener("error", () => {
  const showFailure = (): void => showMessage("alert", formatMessage("errorStart"));
  addEventListener("submit", showFailure);
  addEventListener("load", showFailure);
});

// Unlike DOMContentLoaded, this does not wait for main.js.
document.addEventListener("readystatechange", prepareDocument, { once: true });

function prepareDocument(): void {
  translateDocument();
  getElement("kind-field").hidden = !settings.clinicPrefixes?.length;
  if (settings.nearbyPrefix) getElement("nearby").hidden = false;
  else getElement("nearby").remove();
}
