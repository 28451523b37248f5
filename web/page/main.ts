// Connects the page's controls to the client. No term, key or title enters the URL, the history or the tab's title.

import {
  type Client,
  type ClientConfig,
  createClient,
  type OperationOptions,
  type RefusalCode,
  RefusalError,
} from "../src/browser.js";
import { getElement, readMetaJson } from "./dom.js";
import { clearGuide, showGuide } from "./guide-view.js";
import { formatMessage, type MessageName } from "./localization.js";
import { describeResults, showHits } from "./results-view.js";
import { showMessage, startProgress, updateProgress } from "./status.js";

const REFUSAL_MESSAGES: Record<RefusalCode, MessageName> = {
  invalid_key: "errorInvalidKey",
  overloaded: "errorOverloaded",
  unavailable: "errorUnavailable",
  unverifiable: "errorUnverifiable",
  no_common_version: "errorNoCommonVersion",
  timed_out: "errorTimedOut",
  floor_storage: "errorFloorStorage",
  outdated_config: "errorOutdatedConfig",
};

const config = readMetaJson<ClientConfig>("config");
const pendingClient = createClient(config, { wasmUrl: getElement<HTMLLinkElement>("module").href });

interface Action {
  kind: "searching" | "opening";
  text: string;
}

/** The action whose outcome the reader is waiting for. */
let currentAction: Action | undefined;

/** Shows the outcome of `request`, unless the reader has started another action since. */
async function runAction<T>(
  action: Action,
  request: (client: Client, options: OperationOptions) => Promise<T>,
  showResult: (result: T) => void,
): Promise<void> {
  // A double tap makes one request.
  if (currentAction?.kind === action.kind && currentAction.text === action.text) return;
  currentAction = action;
  startProgress(action.kind);
  try {
    const result = await request(await pendingClient, {
      onProgress: ({ receivedByteCount }) => currentAction === action && updateProgress(receivedByteCount),
    });
    if (currentAction === action) showResult(result);
  } catch (error) {
    const messageName = error instanceof RefusalError ? REFUSAL_MESSAGES[error.code] : undefined;
    if (currentAction === action) showMessage("alert", formatMessage(messageName ?? "errorUnknown"));
  } finally {
    if (currentAction === action) currentAction = undefined;
  }
}

function searchTitles(term: string): Promise<void> {
  showHits([], openGuide);
  return runAction(
    { kind: "searching", text: term },
    (client, options) => client.search(term, { ...options, preparesGet: true }),
    (results) => {
      showMessage("status", describeResults(results));
      showHits(results.hits, openGuide);
    },
  );
}

function openGuide(key: string): Promise<void> {
  return runAction(
    { kind: "opening", text: key },
    (client, options) => client.get(key, options),
    (result) => {
      showMessage("status", result.status === "found" ? "" : formatMessage("notFound", { version: result.version }));
      if (result.status === "found") showGuide(key, result);
    },
  );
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

/** The browser may keep the document in its back/forward cache, for the device's next user. */
function clearPage(): void {
  currentAction = undefined;
  clearGuide();
  showHits([], openGuide);
  showMessage("status", "");
  for (const form of document.forms) form.reset();
}

connectForm("search-form", "term", searchTitles);
connectForm("key-form", "key", openGuide);
addEventListener("pagehide", clearPage);
const operatorNames = config.operators.map((operator) => operator.name).join(", ");
getElement("operators").textContent = formatMessage("operators", { names: operatorNames });
// On load, because a request on focus or on a keystroke would show operators how long the term took to type.
pendingClient
  .then((client) => (currentAction ? undefined : client.prepare("search")))
  .catch(() => showMessage("alert", formatMessage("errorStart")));
