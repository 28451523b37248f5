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

export function describeError(error: unknown): string {
  if (!(error instanceof RefusalError)) return formatMessage("errorUnknown");
  if (error.code === "overloaded" && error.retryAfterMs) {
    return formatMessage("errorOverloadedWithDelay", { count: Math.ceil(error.retryAfterMs / 1000) });
  }
  return formatMessage(REFUSAL_MESSAGES[error.code] ?? "errorUnknown");
}
