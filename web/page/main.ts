// Connects the page's controls to the client. It puts no term, key or title in the URL, the history or the tab's title.

import type { Client, OperationOptions } from "../src/browser.js";
import { renderTitle } from "../src/renderer/title.js";
import { getElement } from "./dom.js";
import { describeError } from "./errors.js";
import { closeGuides, showGuide, showPendingGuide } from "./guide-history.js";
import { drawGuide } from "./guide-view.js";
import { connectHome } from "./home-view.js";
import { formatMessage } from "./localization.js";
import { createPostcodeKey, describeNearbyKey, locateCell, MAX_POSITION_ERROR_KM } from "./nearby-keys.js";
import { describeResults, showHits } from "./results-view.js";
import { createSearchFilter } from "./search-filter.js";
import { settings } from "./settings.js";
import { takeSharedKey } from "./shared-link.js";
import { config, pendingClient, pendingRenderer, runRequest } from "./startup.js";
import { showMessage, startProgress, updateProgress } from "./status.js";
import { warmUpDrawing } from "./warm-up.js";

interface Action {
  kind: "searching" | "opening" | "locating";
  text: string;
}

/** The action whose outcome the reader is waiting for. */
let currentAction: Action | undefined;
let hasStartedAction = false;
/** The status of the listed results, which returns with them when a guide is closed. */
let resultsDescription = "";

/** Shows the outcome of `request`, unless the reader has started another action since. */
async function runAction<T>(
  action: Action,
  request: (client: Client, options: OperationOptions) => Promise<T>,
  showResult: (result: T) => void,
): Promise<void> {
  // A double tap makes one request.
  if (currentAction?.kind === action.kind && currentAction.text === action.text) return;
  currentAction = action;
  hasStartedAction = true;
  startProgress(action.kind);
  try {
    const result = await runRequest((client) =>
      request(client, {
        onProgress: ({ receivedByteCount }) => currentAction === action && updateProgress(receivedByteCount),
      }),
    );
    if (currentAction === action) showResult(result);
  } catch (error) {
    if (currentAction === action) showMessage("alert", describeError(error));
  } finally {
    if (currentAction === action) currentAction = undefined;
  }
}

function searchTitles(term: string): Promise<void> {
  clearResults();
  const kind = getElement<HTMLSelectElement>("kind").value;
  return runAction(
    { kind: "searching", text: `${kind} ${term}` },
    (client, options) => client.search(term, { ...options, preparesGet: true, filter: createSearchFilter(kind) }),
    (results) => {
      resultsDescription = describeResults(results);
      showMessage("status", resultsDescription);
      showHits(results.hits, openHit);
    },
  );
}

function clearResults(): void {
  resultsDescription = "";
  showHits([], openHit);
}

function openHit(key: string): Promise<void> {
  return openGuide(key, "removedGuide");
}

/** With a `refusal`, the lookup is the same, and that text is shown instead of its result. */
function openGuide(
  key: string,
  absenceMessage: "notFound" | "removedGuide" = "notFound",
  refusal?: () => string,
): Promise<void> {
  return runAction(
    { kind: "opening", text: key },
    (client, options) => Promise.all([client.get(key, options), pendingRenderer]),
    ([result, renderer]) => {
      if (refusal) return showMessage("alert", refusal());
      if (result.status !== "found") {
        const messageName = describeNearbyKey(key)?.absenceMessage ?? absenceMessage;
        return showMessage("status", formatMessage(messageName, { version: result.version }));
      }
      showMessage("status", resultsDescription);
      const notice = formatMessage("verified", { version: result.version });
      showGuide(() => drawGuide({ key, record: result, notice }, renderer, followKeyLink));
    },
  );
}

/** If the reader goes back, the lookup still runs to its end, and its outcome is not shown. */
function followKeyLink(key: string): void {
  showPendingGuide(() => {
    currentAction = undefined;
    showMessage("status", resultsDescription);
  });
  void openGuide(key);
}

async function openNearestClinics(): Promise<void> {
  const action: Action = { kind: "locating", text: "" };
  currentAction = action;
  showMessage("status", formatMessage("locating"));
  const cell = await locateCell();
  if (currentAction !== action) return;
  if (cell) {
    // The accuracy depends on the position, so it must change neither whether the lookup is made nor when.
    const formatRefusal = () => formatMessage("errorPositionAccuracy", { distance: Math.ceil(cell.errorKm) });
    return openGuide(cell.key, "notFound", cell.errorKm <= MAX_POSITION_ERROR_KM ? undefined : formatRefusal);
  }
  currentAction = undefined;
  showMessage("alert", formatMessage("errorLocation"));
}

/** The key stays in its field, so that the reader can repeat a lookup that was refused. */
function openSharedLink(): void {
  const key = takeSharedKey();
  if (key === undefined) return;
  clearPage();
  if (key === null) {
    showMessage("alert", formatMessage("invalidLink"));
    return;
  }
  void openGuide(key);
  getElement<HTMLInputElement>("key").value = key;
  getElement<HTMLDetailsElement>("key-details").open = true;
}

function connectForm(formId: string, inputId: string, action: (text: string) => Promise<void>): void {
  const form = getElement(formId);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    event.stopPropagation();
    void action(getElement<HTMLInputElement>(inputId).value);
  });
  // inline.ts keeps a submission that preceded this script.
  const { submittedText } = form.dataset;
  delete form.dataset.submittedText;
  if (submittedText !== undefined) void action(submittedText);
}

/** Leaves nothing of this reader for the device's next user, who may also get the document from the back/forward cache. */
function clearPage(): void {
  currentAction = undefined;
  closeGuides();
  clearResults();
  showMessage("status", "");
  for (const form of document.forms) form.reset();
  for (const details of document.querySelectorAll("details")) details.open = false;
  // A field's undo history outlasts a reset.
  for (const input of document.querySelectorAll("input")) input.replaceWith(input.cloneNode());
}

openSharedLink();
addEventListener("hashchange", openSharedLink);
connectForm("search-form", "term", searchTitles);
connectForm("key-form", "key", openGuide);
// The results of another kind must not stay below the new choice. Like a keystroke, the choice causes no request.
getElement("kind").addEventListener("change", () => {
  currentAction = undefined;
  clearResults();
  showMessage("status", "");
});
if (settings.nearbyPrefix) {
  connectForm("postcode-form", "postcode", (postcode) => openGuide(createPostcodeKey(postcode)));
  Object.assign(getElement("locate"), { disabled: false, onclick: openNearestClinics });
}
// The browser's own order would reverse the groups of a phone number in right-to-left text.
renderTitle(getElement("emergency-notice"), getElement("emergency-notice").textContent ?? "");
getElement("clear").addEventListener("click", () => {
  clearPage();
  // Closing a guide moves the focus, and the focus in a field would open a phone's keyboard.
  getElement("clear").focus();
  scrollTo(0, 0);
});
addEventListener("pagehide", clearPage);
// Undo would show an erased term to the device's next user.
addEventListener("beforeinput", (event) => {
  if (event.inputType.startsWith("history")) event.preventDefault();
});
const operatorNames = config.operators.map((operator) => operator.name).join(", ");
getElement("operators").textContent = formatMessage("operators", { names: operatorNames });
// On load, because a request on focus or on a keystroke would show operators how long the term took to type.
const pendingPreparation = pendingClient.then((client) => (currentAction ? undefined : client.prepare("search")));
Promise.all([pendingPreparation, pendingRenderer]).catch(() => showMessage("alert", formatMessage("errorStart")));
// The timer lets a link's lookup reach the network worker first. The line above reports a failure.
Promise.all([pendingRenderer, pendingClient]).then(
  ([renderer]) => setTimeout(() => warmUpDrawing(renderer)),
  () => {},
);
connectHome({
  // A reader who came by a link, or has already started, is not made to share the connection with this lookup.
  pendingStart: pendingPreparation.then(() => !hasStartedAction),
  fetchRecord: (key) => runRequest((client) => client.get(key)),
  pendingRenderer,
  onKeyLink: followKeyLink,
});
