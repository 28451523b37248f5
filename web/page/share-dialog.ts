// The dialog that gives the reader a link to the open guide, and says whom the link shows the guide to.

import { getElement } from "./dom.js";
import { formatMessage } from "./localization.js";
import { blockPointer } from "./pointer.js";
import { createSharedUrl } from "./shared-link.js";

const dialog = getElement<HTMLDialogElement>("share-dialog");
const [urlText, status] = [getElement("share-url"), getElement("share-status")];

export function openShareDialog(key: string, hasPostcode: boolean): void {
  getElement("share-postcode-warning").hidden = !hasPostcode;
  urlText.textContent = createSharedUrl(key);
  blockPointer();
  dialog.showModal();
}

export function closeShareDialog(): void {
  dialog.close();
  urlText.replaceChildren();
  status.replaceChildren();
}

async function copyUrl(): Promise<void> {
  try {
    await navigator.clipboard.writeText(urlText.textContent ?? "");
    if (dialog.open) status.textContent = formatMessage("shareCopied");
  } catch {
    getSelection()?.selectAllChildren(urlText);
    if (dialog.open) status.textContent = formatMessage("shareCopyFailed");
  }
}

getElement("share-copy").addEventListener("click", copyUrl);
getElement("share-send").hidden = !("share" in navigator);
getElement("share-send").addEventListener("click", () => {
  // The promise rejects if the reader closes the device's list of apps, and the dialog then stays open.
  navigator.share({ url: urlText.textContent ?? "" }).then(closeShareDialog, () => {});
});
getElement("share-close").addEventListener("click", closeShareDialog);
dialog.addEventListener("cancel", closeShareDialog);
