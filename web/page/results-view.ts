// The list of search results.

import type { SearchHit, SearchResults } from "../src/browser.js";
import { isolateValues } from "./content/direction.js";
import { createElement, getElement } from "./dom.js";
import { formatMessage } from "./localization.js";

export function describeResults({ hits, isApproximate, isExhaustive, isWeak }: SearchResults): string {
  if (hits.length === 0) return formatMessage("noResults");
  const parameters = { count: hits.length };
  if (isWeak) return formatMessage("weakResults", parameters);
  // Only an exhaustive search shows that the table has no exact match.
  if (isApproximate) return formatMessage(isExhaustive ? "approximateResults" : "someApproximateResults", parameters);
  return formatMessage(isExhaustive ? "allResults" : "someResults", parameters);
}

export function showHits(hits: SearchHit[], openGuide: (key: string) => void): void {
  const items = hits.map((hit) => {
    const button = createElement("button", { type: "button", onclick: () => openGuide(hit.key) }, [
      createElement("span", { className: "title" }, [hit.title]),
    ]);
    const equalHits = hits.filter((other) => normalizeTitle(other.title) === normalizeTitle(hit.title));
    if (equalHits.length > 1) {
      const parameters = { position: equalHits.indexOf(hit) + 1, count: equalHits.length };
      button.append(createElement("span", { className: "ordinal" }, [formatMessage("equalTitle", parameters)]));
    }
    button.append(createElement("span", { className: "key" }, [hit.key]));
    for (const line of button.children) isolateValues(line);
    return createElement("li", {}, [button]);
  });
  getElement("hits").replaceChildren(...items);
}

/** Titles that differ only in case, spacing or punctuation look equal to a reader. */
function normalizeTitle(title: string): string {
  return title
    .normalize("NFKC")
    .toLowerCase()
    .replace(/[\s.,?!]/g, "");
}
