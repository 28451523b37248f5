// Connects the page's controls to the client. It puts no term, key or title in the URL, the history or the tab's title.

import { type Client, type OperationOptions, RefusalError } from "../src/browser.js";
import { renderTitle } from "../src/renderer/title.js";
import { clearForms } from "./clear-button.js";
import { getElement } from "./dom.js";
import { describeError } from "./errors.js";
import { closeGuides, reserveEntry, rewindHistory, showGuide, showPendingGuide } from "./guide-history.js";
import { drawGuide } from "./guide-view.js";
import { connectHome } from "./home-view.js";
import { formatMessage } from "./localization.js";
import { createPostcodeKey, describeNearbyKey, locateCell, MAX_POSITION_ERROR_KM } from "./nearby-keys.js";
import { describeResults, showHits } from "./results-view.js";
import { createSearchFilter } from "./search-filter.js";
import { settings } from "./settings.js";
import { keepFailedLink, readSharedKey, removeFragment } from "./shared-link.js";
import { config, loadRenderer, pendingClient, recoverLateResult, runRequest } from "./startup.js";
import { scrollToOutcome, showMessage, startProgress, updateProgress } from "./status.js";
import { warmUpDrawing } from "./warm-up.js";

interface Action {
  kind: "searching" | "opening" | "locating";
  text: string;
  /** Such an action leaves its key in the address until the page's code has loaded, so that a reload repeats it. */
  isSharedLink?: boolean;
}

interface GuideOptions {
  absenceMessage?: "notFound" | "linkNotFound" | "removedGuide";
  /** The lookup is the same, and this text is shown instead of its result. */
  formatRefusal?: (() => string) | undefined;
  isSharedLink?: boolean;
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
  startAction(action);
  startProgress(action.kind);
  scrollToOutcome();
  const isAwaited = (): boolean => currentAction === action;
  const options: OperationOptions = {
    onProgress: ({ receivedByteCount }) => isAwaited() && updateProgress(receivedByteCount),
  };
  try {
    const result = await runRequest((client) => request(client, options), isAwaited);
    if (!isAwaited()) return;
    removeFragment();
    showResult(result);
  } catch (error) {
    if (!isAwaited()) return;
    // These messages ask for a reload.
    const needsReload = !(error instanceof RefusalError) || error.code === "outdated_config";
    if (action.isSharedLink && (needsReload || location.hash)) keepFailedLink(action.text);
    const retryAction = (): void => void runAction({ ...action }, request, showResult);
    showMessage("alert", describeError(error), needsReload ? undefined : retryAction);
  }
  currentAction = undefined;
  scrollToOutcome();
}

/** If the reader goes back from a guide that is loading, its lookup still runs to its end, and its outcome is not shown. */
function startAction(action: Action): void {
  [currentAction, hasStartedAction] = [action, true];
  if (action.isSharedLink) {
    // Chromium ignores a change of the address once the reader is leaving. The action reports a failure.
    Promise.all([pendingClient, loadRenderer()]).then(
      () => currentAction === action && removeFragment(),
      () => {},
    );
    return;
  }
  removeFragment();
  if (action.kind === "searching") return;
  reserveEntry(() => {
    currentAction = undefined;
    showMessage("status", resultsDescription);
  });
}

function searchTitles(term: string): Promise<void> {
  clearResults();
  home.hideOutdatedRecord();
  const kind = getElement<HTMLSelectElement>("kind").value;
  return runAction(
    { kind: "searching", text: `${kind} ${term}` },
    (client, options) =>
      recoverLateResult(client.search(term, { ...options, preparesGet: true, filter: createSearchFilter(kind) })),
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
  return openGuide(key, { absenceMessage: "removedGuide" });
}

function openGuide(
  key: string,
  { absenceMessage = "notFound", formatRefusal, isSharedLink = false }: GuideOptions = {},
): Promise<void> {
  return runAction(
    { kind: "opening", text: key, isSharedLink },
    (client, options) => Promise.all([recoverLateResult(client.get(key, options)), loadRenderer()]),
    ([result, renderer]) => {
      if (formatRefusal) return showMessage("alert", formatRefusal());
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

function followKeyLink(key: string): void {
  showPendingGuide();
  void openGuide(key, { absenceMessage: "linkNotFound" });
}

async function openNearestClinics(): Promise<void> {
  const action: Action = { kind: "locating", text: "" };
  startAction(action);
  showMessage("status", formatMessage("locating"));
  scrollToOutcome();
  const cell = await locateCell();
  if (currentAction !== action) return;
  if (cell) {
    // The accuracy depends on the position, so it must change neither whether the lookup is made nor when.
    const formatRefusal = () => formatMessage("errorPositionAccuracy", { distance: Math.ceil(cell.errorKm) });
    return openGuide(cell.key, { formatRefusal: cell.errorKm <= MAX_POSITION_ERROR_KM ? undefined : formatRefusal });
  }
  currentAction = undefined;
  showMessage("alert", formatMessage("errorLocation"));
  scrollToOutcome();
}

/** The relay knows when the page has loaded, so nothing lays out the key before its query has left. */
function openSharedLink(): void {
  const key = readSharedKey();
  if (key === undefined) return;
  clearPage();
  if (key !== null) return void openGuide(key, { absenceMessage: "linkNotFound", isSharedLink: true });
  removeFragment();
  showMessage("alert", formatMessage("invalidLink"));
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
  clearForms();
  home.hideOutdatedRecord();
}

const pendingRenderer = loadRenderer();
// On load, because a request on focus or on a keystroke would show operators how long the term took to type.
const pendingPreparation = pendingClient.then((client) => (currentAction ? undefined : client.prepare("search")));
const home = connectHome({
  // A reader who came by a link, or has already started, is not made to share the connection with this lookup.
  pendingStart: pendingPreparation.then(() => !hasStartedAction),
  fetchRecord: (key) =>
    runRequest(
      (client) => recoverLateResult(client.get(key)),
      () => !hasStartedAction,
    ),
  loadRenderer,
  onKeyLink: followKeyLink,
});
// The inline script may have reported that this one was late.
showMessage("status", "");
openSharedLink();
// Back or Forward to a link that has failed must not open it.
addEventListener("hashchange", () => (history.state === null ? openSharedLink() : removeFragment()));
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
  removeFragment();
  rewindHistory();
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
pendingPreparation.catch(() => showMessage("alert", formatMessage("errorStart")));
// The timer lets a link's lookup reach the network worker first. The next lookup reports a failure of the renderer.
Promise.all([pendingRenderer, pendingClient]).then(
  ([renderer]) => setTimeout(() => warmUpDrawing(renderer)),
  () => {},
);
