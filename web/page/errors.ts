// The reader's message for each failure of a request.

import { type RefusalCode, RefusalError } from "../src/types.js";
import { formatMessage, type MessageName } from "./localization.js";

const REFUSAL_MESSAGES: Record<RefusalCode, MessageName> = {
  invalid_key: "errorInvalidKey",
  overloaded: "errorOverloaded",
  unavailable: "errorUnavailable",
  unverifiable: "errorUnverifiable",
  no_common_version: "errorNoCommonVersion",
  timed_out: "errorTimedOut",
  decoding_timed_out: "errorTimedOut",
  floor_storage: "errorFloorStorage",
  outdated_config: "errorOutdatedConfig",
};

const RETRY_MESSAGES: Partial<Record<RefusalCode, MessageName>> = {
  overloaded: "errorOverloadedWithDelay",
  // A busy server resets new connections before TLS, and `fetch` reports that like any other network error.
  unavailable: "errorUnavailableWithDelay",
};

export function describeError(error: unknown): string {
  if (!(error instanceof RefusalError)) return formatMessage("errorUnknown");
  if (error.code === "unavailable" && navigator.onLine === false) return formatMessage("errorOffline");
  const retryMessage = RETRY_MESSAGES[error.code];
  if (retryMessage && error.retryAfterMs) {
    return formatMessage(retryMessage, { count: Math.ceil(error.retryAfterMs / 1000) });
  }
  return formatMessage(REFUSAL_MESSAGES[error.code] ?? "errorUnknown");
}
