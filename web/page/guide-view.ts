// The content of the open guide.

import type * as Renderer from "../src/renderer/index.js";
import { renderTitle } from "../src/renderer/title.js";
import { getElement } from "./dom.js";
import { closeLinkDialog, openLinkDialog } from "./link-dialog.js";
import { markLinks } from "./link-styles.js";
import { translation } from "./localization.js";
import { describeNearbyKey } from "./nearby-keys.js";
import { closeShareDialog, openShareDialog } from "./share-dialog.js";

export interface Guide {
  key: string;
  record: Renderer.RenderableRecord & { value: Uint8Array<ArrayBuffer> };
  /** Says where the record came from. */
  notice: string;
}

/** The page's title is `h1` and the guide's is `h2`. */
const HEADING_LEVEL = 3;

const downloadLink = getElement<HTMLAnchorElement>("guide-download");

/** The guide's element must be displayed, because the layout of a table depends on its width. */
export function drawGuide(guide: Guide, renderer: typeof Renderer, onKeyLink: (key: string) => void): void {
  try {
    drawRecord(guide, renderer, onKeyLink);
  } catch (error) {
    // The renderer has left its error message in place of the content, which must not be marked as verified.
    getElement("guide-verification").replaceChildren();
    getElement("guide-binary").hidden = true;
    renderTitle(getElement("guide-title"), guide.record.title || guide.key, guide.record.language);
    console.warn(error);
  }
}

function drawRecord(
  { key, record, notice }: Guide,
  { decodeTitle, renderRecord }: typeof Renderer,
  onKeyLink: (key: string) => void,
): void {
  const nearbyList = describeNearbyKey(key);
  Object.assign(getElement("guide-note"), { hidden: !nearbyList, textContent: nearbyList?.note ?? "" });
  getElement("guide-verification").textContent = notice;
  renderTitle(getElement("guide-key"), key);
  // The key of a map cell is the reader's position, which the reader has never seen or typed.
  getElement("share").hidden = nearbyList?.source === "position";
  getElement("share").onclick = () => openShareDialog(key, nearbyList?.source === "postcode");
  const options = { onExternalLink: openLinkDialog, onKeyLink, headingLevel: HEADING_LEVEL, messages: translation };
  const isText = renderRecord(getElement("guide-text"), record, options);
  const title = decodeTitle(record) || findLeadingHeading();
  // The renderer leaves out a first heading that repeats the title.
  if (title && !record.title) renderRecord(getElement("guide-text"), { ...record, title }, options);
  if (title) renderTitle(getElement("guide-title"), title, record.language);
  else renderTitle(getElement("guide-title"), nearbyList?.title ?? key);
  markLinks(getElement("guide-text"));
  getElement("guide-binary").hidden = isText;
  if (!isText) downloadLink.href = URL.createObjectURL(new Blob([record.value], { type: "application/octet-stream" }));
}

/** Returns the text of the guide's only highest heading, if that is plain text and starts the guide. */
function findLeadingHeading(): string | undefined {
  const container = getElement("guide-text");
  const [heading, otherHeading] = container.querySelectorAll('[data-rank="0"]');
  const text = heading?.textContent?.trim();
  const isPlain = !heading?.querySelector(":not(span)") && !container.querySelector("[data-unstyled]");
  return text && isPlain && !otherHeading && container.textContent?.trimStart().startsWith(text) ? text : undefined;
}

export function eraseGuide(): void {
  closeLinkDialog();
  closeShareDialog();
  getElement("share").onclick = null;
  for (const id of ["guide-title", "guide-verification", "guide-note", "guide-key", "guide-text"])
    getElement(id).replaceChildren();
  getElement("guide-title").removeAttribute("lang");
  URL.revokeObjectURL(downloadLink.href);
  downloadLink.href = "./";
}
