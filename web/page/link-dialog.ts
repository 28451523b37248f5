// The warning before an external link. Browsers resolve and connect to the hosts of anchors speculatively, which would
// reveal the guide, so a URL becomes an `href` only when the reader activates its link and sees the warning.

import { getElement } from "./dom.js";
import { blockPointer } from "./pointer.js";

const dialog = getElement<HTMLDialogElement>("link-dialog");
const openLink = getElement<HTMLAnchorElement>("link-open");

export function openLinkDialog(url: URL): void {
  getElement("link-url").textContent = openLink.href = url.href;
  for (const text of dialog.querySelectorAll<HTMLElement>("[data-protocol]")) {
    text.hidden = (text.dataset.protocol === "tel") !== (url.protocol === "tel:");
  }
  blockPointer();
  dialog.showModal();
}

export function closeLinkDialog(): void {
  dialog.close();
  openLink.href = "./";
  getElement("link-url").replaceChildren();
}

getElement("link-cancel").addEventListener("click", closeLinkDialog);
dialog.addEventListener("cancel", closeLinkDialog);
// The browser reads `href` after the listeners have run.
openLink.addEventListener("click", () => setTimeout(closeLinkDialog));
