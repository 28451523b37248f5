// Links in guides. Browsers resolve and connect to the hosts of anchors speculatively, which would reveal the guide,
// so a link's URL enters the document only when the reader activates it and sees the warning.

import { createElement, getElement } from "./dom.js";
import { blockPointer } from "./pointer.js";

const ALLOWED_PROTOCOLS = ["https:", "http:", "mailto:", "tel:"];

const dialog = getElement<HTMLDialogElement>("link-dialog");
const openLink = getElement<HTMLAnchorElement>("link-open");

/** Returns `undefined` unless `destination` is an absolute URL with an allowed protocol. */
export function createLink(destination: string, children: Iterable<Node | string>): HTMLAnchorElement | undefined {
  const url = parseLinkUrl(destination);
  if (!url) return undefined;
  const link = createElement("a", { href: "./" }, children);
  link.setAttribute("aria-haspopup", "dialog");
  link.addEventListener("click", (event) => {
    event.preventDefault();
    getElement("link-url").textContent = openLink.href = url.href;
    for (const text of dialog.querySelectorAll<HTMLElement>("[data-protocol]")) {
      text.hidden = (text.dataset.protocol === "tel") !== (url.protocol === "tel:");
    }
    blockPointer();
    dialog.showModal();
  });
  return link;
}

export function closeLinkDialog(): void {
  dialog.close();
  openLink.href = "./";
  getElement("link-url").replaceChildren();
}

export function parseLinkUrl(text: string): URL | undefined {
  try {
    const url = new URL(text);
    return ALLOWED_PROTOCOLS.includes(url.protocol) ? url : undefined;
  } catch {
    return undefined;
  }
}

getElement("link-cancel").addEventListener("click", closeLinkDialog);
dialog.addEventListener("cancel", closeLinkDialog);
// The browser reads `href` after the listeners have run.
openLink.addEventListener("click", () => setTimeout(closeLinkDialog));
