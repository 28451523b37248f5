// Updates the document. Record content is only ever assigned as text.

import type { LookupResult, SearchHit } from "../src/browser.js";

export function getElement<T extends HTMLElement = HTMLElement>(id: string): T {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with id ${id}`);
  return element as T;
}

/** Shows `text` in one of the two live regions and clears the other. */
export function showMessage(region: "status" | "alert", text: string): void {
  for (const id of ["status", "alert"]) getElement(id).textContent = id === region ? text : "";
}

export function showHits(hits: SearchHit[], openGuide: (key: string) => void): void {
  const items = hits.map((hit) => {
    const button = Object.assign(document.createElement("button"), { type: "button", dir: "auto" });
    button.append(hit.title, Object.assign(document.createElement("span"), { className: "key", textContent: hit.key }));
    button.addEventListener("click", () => openGuide(hit.key));
    const item = document.createElement("li");
    item.append(button);
    return item;
  });
  getElement("hits").replaceChildren(...items);
}

export function fillGuide(key: string, record: LookupResult & { status: "found" }): void {
  const text = decodeText(record.value);
  getElement("guide-title").textContent = record.title || key;
  getElement("guide-version").textContent = String(record.version);
  getElement("guide-key").textContent = key;
  getElement("guide-text").textContent = restoreParagraphs(text ?? "");
  getElement("guide-binary").hidden = text !== undefined;
  if (text === undefined) {
    const link = getElement<HTMLAnchorElement>("guide-download");
    URL.revokeObjectURL(link.href);
    link.href = URL.createObjectURL(new Blob([record.value], { type: "application/octet-stream" }));
  }
}

let focusBeforeGuide: Element | null = null;

export function setGuideVisible(isVisible: boolean): void {
  if (isVisible) focusBeforeGuide = document.activeElement;
  getElement("guide").hidden = !isVisible;
  getElement("search-view").hidden = isVisible;
  if (isVisible) {
    getElement("guide-title").focus();
    scrollTo(0, 0);
  } else if (focusBeforeGuide instanceof HTMLElement) {
    focusBeforeGuide.focus();
  }
}

/** Text exported from markup often has runs of spaces, instead of line breaks, between its paragraphs. */
function restoreParagraphs(text: string): string {
  return text.includes("\n") ? text : text.replaceAll(/ {3,}/g, "\n\n");
}

function decodeText(bytes: Uint8Array): string | undefined {
  try {
    return new TextDecoder("utf-8", { fatal: true }).decode(bytes);
  } catch {
    return undefined;
  }
}
