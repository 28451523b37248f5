// Connects the page's controls to the client. No term, key or title enters the URL, the history or the tab's title.

import { type Client, type ClientConfig, createClient } from "../src/browser.js";
import { describeError, describeResults } from "./messages.js";
import { fillGuide, getElement, setGuideVisible, showHits, showMessage } from "./view.js";

const config: ClientConfig = JSON.parse(getElement<HTMLMetaElement>("config").content);
const pendingClient = createClient(config);

/** Marks the history entry of the guide in memory. Entries from before a reload have another value. */
const GUIDE_STATE = performance.timeOrigin;

let latestActionId = 0;

/** Shows the outcome of `request`, unless the reader has started another action since. */
async function runAction<T>(
  progress: string,
  request: (client: Client) => Promise<T>,
  showResult: (result: T) => void,
): Promise<void> {
  const actionId = ++latestActionId;
  showMessage("status", progress);
  try {
    const result = await request(await pendingClient);
    if (actionId === latestActionId) showResult(result);
  } catch (error) {
    if (actionId === latestActionId) showMessage("alert", describeError(error));
  }
}

function searchTitles(term: string): Promise<void> {
  showHits([], openGuide);
  return runAction(
    "Searching privately…",
    (client) => client.search(term),
    (results) => {
      showMessage("status", describeResults(results));
      showHits(results.hits, openGuide);
    },
  );
}

function openGuide(key: string): Promise<void> {
  return runAction(
    "Opening privately…",
    (client) => client.get(key),
    (result) => {
      if (result.status === "not_found") {
        showMessage("status", `No guide has that key. Verified in version ${result.version}.`);
        return;
      }
      showMessage("status", "");
      fillGuide(key, result);
      if (history.state !== GUIDE_STATE) history.pushState(GUIDE_STATE, "");
      setGuideVisible(true);
    },
  );
}

function handleSubmit(formId: string, inputId: string, action: (text: string) => Promise<void>): void {
  getElement(formId).addEventListener("submit", (event) => {
    event.preventDefault();
    void action(getElement<HTMLInputElement>(inputId).value);
  });
}

handleSubmit("search-form", "term", searchTitles);
handleSubmit("key-form", "key", openGuide);
getElement("back").addEventListener("click", () => history.back());
addEventListener("popstate", (event) => setGuideVisible(event.state === GUIDE_STATE));
getElement("operators").textContent = config.operators.map((operator) => operator.name).join(", ");
pendingClient.catch(() => showMessage("alert", "This page could not start. Reload it, or try a newer browser."));
