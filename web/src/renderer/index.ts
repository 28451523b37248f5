// `tpir-client/renderer`: draws a record in its declared format. It makes no request, and runs nothing of the record.

import { checkDrawnComplexity } from "./complexity.js";
import { arrangeText } from "./direction.js";
import { createElement, renameElement } from "./elements.js";
import { renderHtml } from "./html.js";
import { renderJson } from "./json.js";
import { connectLinks } from "./links.js";
import { convertMarkdown } from "./markdown.js";
import ENGLISH_MESSAGES from "./messages.json" with { type: "json" };
import type { RenderableRecord, RendererMessages, RenderOptions } from "./options.js";
import { fitContent } from "./overflow.js";
import { preparePrinting } from "./printing.js";
import { sanitizeHtml } from "./sanitizer.js";
import { renderText } from "./text.js";
import { declareLanguage } from "./title.js";

export type { RenderableRecord, RendererMessages, RenderOptions } from "./options.js";
export { renderTitle } from "./title.js";

/**
 * Replaces the children of `container` with `record`. Returns `false`, and leaves `container` empty, if the value is not
 * UTF-8. If the record cannot be drawn, leaves an error message in `container` and throws the cause, which is a
 * `RangeError` for a record past the limits of complexity. The document needs `tpir-client/renderer.css`.
 */
export function renderRecord(container: Element, record: RenderableRecord, options: RenderOptions = {}): boolean {
  container.replaceChildren();
  const text = decodeText(record.value);
  if (text === undefined) return false;
  const messages = { ...ENGLISH_MESSAGES, ...options.messages };
  try {
    drawContent(container, text, record, { ...options, messages });
  } catch (error) {
    const message = createElement("p", { className: "drawing-error", dir: "auto" }, [messages.drawingError]);
    message.setAttribute("role", "alert");
    container.replaceChildren(createElement("div", { className: "tpir-record" }, [message]));
    throw error;
  }
  return true;
}

function drawContent(
  container: Element,
  text: string,
  record: RenderableRecord,
  options: RenderOptions & { messages: RendererMessages },
): void {
  const { messages } = options;
  const root = createElement("div", { className: "tpir-record" }, [
    renderStructure(text, record.format, messages) ?? renderText(text),
  ]);
  renumberHeadings(root, decodeTitle(record), options.headingLevel ?? 2);
  declareLanguage(root, record.language);
  arrangeText(root);
  checkDrawnComplexity(root);
  connectLinks(root, options);
  const styleNotice = createElement("p", { className: "style-notice", dir: "auto" }, [messages.styleNotice]);
  const showStyleNotice = (): void => {
    if (root.querySelector("[data-unstyled]:not([hidden], [hidden] *)")) root.prepend(styleNotice);
  };
  showStyleNotice();
  container.append(root);
  fitContent(root, messages, showStyleNotice);
  preparePrinting();
}

/** Returns the title of `record` as a search lists it: that of an HTML record has its character references decoded. */
export function decodeTitle({ title, format }: Pick<RenderableRecord, "title" | "format">): string | undefined {
  if (format !== "html" || !title?.includes("&")) return title;
  return sanitizeHtml(`<p>${title.replaceAll("<", "&lt;")}`).textContent ?? "";
}

function decodeText(bytes: Uint8Array): string | undefined {
  try {
    return new TextDecoder("utf-8", { fatal: true }).decode(bytes);
  } catch {
    return undefined;
  }
}

/** Returns `undefined` if `text` is to be shown as stored: it is plain text, invalid JSON, or nested too deeply. */
function renderStructure(
  text: string,
  format: RenderableRecord["format"],
  messages: RendererMessages,
): HTMLElement | undefined {
  if (format === "markdown" || format === "html") {
    const html = format === "html" ? text : convertMarkdown(text, messages);
    return html === undefined ? undefined : renderHtml(html, format, messages);
  }
  try {
    return format === "json" || (!format && /^\s*[[{]/.test(text)) ? renderJson(text, messages) : undefined;
  } catch {
    // The JSON parser is recursive, so extreme nesting overflows the stack.
    return undefined;
  }
}

/** Maps the levels in use to consecutive ones from `firstLevel`, so that they continue the outline of the page. */
function renumberHeadings(root: HTMLElement, title: string | undefined, firstLevel: number): void {
  const headings = [...root.querySelectorAll("h1, h2, h3, h4, h5, h6")];
  const [first] = headings;
  const repeatsTitle = title && first?.childElementCount === 0 && first.textContent?.trim() === title;
  if (repeatsTitle && !hasTextBefore(root, first)) headings.shift()?.remove();
  const tagNames = [...new Set(headings.map(({ tagName }) => tagName))].sort();
  for (const heading of headings) {
    const rank = tagNames.indexOf(heading.tagName);
    const { dataset } = renameElement(heading, `h${Math.min(6, firstLevel + rank)}`);
    Object.assign(dataset, { rank, tag: heading.localName });
  }
}

function hasTextBefore(root: HTMLElement, element: Element): boolean {
  const range = new Range();
  range.setStart(root, 0);
  range.setEndBefore(element);
  return range.toString().trim() !== "";
}
