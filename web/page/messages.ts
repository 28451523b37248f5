// The sentences that the page shows.

import { type RefusalCode, RefusalError, type SearchResults } from "../src/browser.js";

const REFUSAL_MESSAGES: Record<RefusalCode, string> = {
  invalid_key: "That key is too long. Check it and try again.",
  overloaded: "The service is busy. Try again in a moment.",
  unavailable: "Too few servers can be reached to answer privately. Check your connection, or try again later.",
  unverifiable: "The answer could not be verified, so it is not shown. Try again later.",
  no_common_version: "The servers are not up to date, so nothing is shown. Try again in a minute.",
  timed_out: "No verified answer arrived in time. Check your connection, or try again later.",
  floor_storage:
    "This page must store one number so that it never shows you an outdated guide. Allow site data and try again.",
};

export function describeError(error: unknown): string {
  const message = error instanceof RefusalError ? REFUSAL_MESSAGES[error.code] : undefined;
  return message ?? "The request could not be completed. Reload the page and try again.";
}

export function describeResults({ hits, isApproximate, isExhaustive }: SearchResults): string {
  if (hits.length === 0) return "No titles found. Check the spelling, or try other words.";
  const count = hits.length === 1 ? "1 title" : `${hits.length} titles`;
  if (isApproximate) return `No title found with all of your words. Showing ${count} with some of them.`;
  return isExhaustive ? `${count} found.` : `Showing ${count}. There may be more: type more of the title.`;
}
