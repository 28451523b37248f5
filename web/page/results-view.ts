// The list of search results.

import type { SearchHit, SearchResults } from "../src/browser.js";
import { createElement } from "../src/renderer/elements.js";
import { renderTitle } from "../src/renderer/title.js";
import { getElement } from "./dom.js";
import { formatMessage } from "./localization.js";
import { blockPointer } from "./pointer.js";

const messages = getElement("messages");
let messagesHeight = 0;

export function describeResults({ hits, isApproximate, isExhaustive, isWeak }: SearchResults): string {
  if (hits.length === 0) return formatMessage(isExhaustive ? "noResults" : "noListedResults");
  const parameters = { count: hits.length };
  if (isWeak) return formatMessage("weakResults", parameters);
  // Only an exhaustive search shows that the table has no exact match.
  if (isApproximate) return formatMessage(isExhaustive ? "approximateResults" : "someApproximateResults", parameters);
  return formatMessage(isExhaustive ? "allResults" : "someResults", parameters);
}

export function showHits(hits: SearchHit[], openGuide: (key: string) => void): void {
  const openHit = (key: string): void => {
    blockPointer();
    openGuide(key);
  };
  const items = hits.map((hit) => {
    const button = createElement("button", { type: "button", onclick: () => openHit(hit.key) }, [
      createElement("span", { className: "title" }, [hit.title]),
    ]);
    if (hit.distinction) button.append(createElement("span", { className: "distinction" }, [hit.distinction]));
    const equalHits = hits.filter((other) => normalizeTitle(other.title) === normalizeTitle(hit.title));
    if (equalHits.length > 1) {
      const parameters = { position: equalHits.indexOf(hit) + 1, count: equalHits.length };
      button.append(createElement("span", { className: "ordinal" }, [formatMessage("equalTitle", parameters)]));
    }
    button.append(createElement("span", { className: "key" }, [hit.key]));
    for (const line of button.querySelectorAll("span")) renderTitle(line, line.textContent);
    return createElement("li", {}, [button]);
  });
  getElement("hits").replaceChildren(...items);
  // A shorter message must not move the list.
  messages.style.minHeight = "";
  messagesHeight = messages.offsetHeight;
  if (hits.length > 0) messages.style.minHeight = `${messages.getBoundingClientRect().height}px`;
}

// A longer message moves the list, so a tap that was aimed before that would reach another hit.
new ResizeObserver(() => {
  if (messages.offsetHeight !== messagesHeight && getElement("hits").hasChildNodes()) blockPointer();
  messagesHeight = messages.offsetHeight;
}).observe(messages);

/** Case matters: `mIU` is not `MIU`, and `anti-c` is not `anti-C`. */
function normalizeTitle(title: string): string {
  return title.normalize("NFC").trim().replace(/ +/g, " ");
}
