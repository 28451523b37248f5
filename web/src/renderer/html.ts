// Turns HTML, also that of Markdown, into elements that run no script and request nothing.

import { checkNesting } from "./complexity.js";
import { replaceStyles } from "./dropped-styles.js";
import { createElement, renameElement } from "./elements.js";
import { replaceHiddenContent } from "./hidden-content.js";
import { isExternalUrl, markLink } from "./links.js";
import type { RendererMessages } from "./options.js";
import { markPairedRows } from "./paired-lines.js";
import {
  createNotice,
  droppedStyles,
  END_MARKER_SELECTOR,
  REPLACED_TAGS,
  sanitizeHtml,
  unstyledElements,
} from "./sanitizer.js";
import { arrangeSpacedColumns, type MarkupFormat } from "./spaced-columns.js";
import { renderText } from "./text.js";

/** The classes that markdown.ts writes. */
const CLASS_PATTERN = /^(?:callout-[a-z]+|task(?: done)?|footnotes|footnote-ref)$/;
const RASTER_IMAGE_PATTERN = /^data:image\/(?:avif|gif|jpeg|png|webp)[;,]/i;
/** The elements in which style sheets commonly draw an icon. */
const ICON_SELECTOR = ":is(b, em, i, span, strong, td, th)";
/** Follows the record. It is missing from the document if a tag, a comment or a script of the record does not end. */
const END_MARKER = '<hr class="tpir-end-of-record" hidden>';

export function renderHtml(html: string, format: MarkupFormat, messages: RendererMessages): HTMLElement {
  const body = sanitizeHtml(html + END_MARKER);
  const endMarker = body.querySelector(END_MARKER_SELECTOR);
  endMarker?.remove();
  replaceHiddenContent(body);
  const endsWithNotice = body.lastChild instanceof Element && body.lastChild.matches("bdi.omitted");
  if (!endMarker && !endsWithNotice) {
    body.append(createNotice(body.ownerDocument));
  }
  for (const element of body.querySelectorAll("*")) markAbsentIcon(element);
  replaceStyles(body, droppedStyles);
  // Unknown elements have become inline ones, and line feeds may have become elements.
  checkNesting(body);
  for (const element of [body, ...body.querySelectorAll<HTMLElement>("*")]) {
    const hasContent = element.textContent?.trim() || (element.textContent && element.matches(ICON_SELECTOR));
    if (unstyledElements.has(element) && hasContent) element.dataset.unstyled ??= "";
  }
  // An image starts to load when the page's document adopts it, so these steps come first.
  for (const element of body.querySelectorAll(":not(img)[src], :not(a)[href]")) {
    for (const name of ["src", "href"]) element.removeAttribute(name);
  }
  for (const anchor of body.querySelectorAll("a")) markLink(anchor, anchor.getAttribute("href")?.trim() ?? "");
  for (const image of body.querySelectorAll("img")) replaceRemoteImage(image, messages);
  for (const [tag, replacedTags] of Object.entries(REPLACED_TAGS)) {
    for (const element of body.querySelectorAll(replacedTags.replaceAll(" ", ","))) renameElement(element, tag);
  }
  const container = createElement("div", {}, [...body.childNodes]);
  for (const name of ["dir", "lang"]) {
    const value = body.closest(`[${name}]`)?.getAttribute(name);
    if (value) container.setAttribute(name, value);
  }
  const unsupportedStyle = body.closest("[data-unstyled]")?.getAttribute("data-unstyled");
  if (typeof unsupportedStyle === "string") container.dataset.unstyled = unsupportedStyle;
  // The page's policy forbids `style` attributes, but not the same declarations from a script.
  container.style.cssText = (body.parentElement?.dataset.style ?? "") + (body.dataset.style ?? "");
  for (const element of container.querySelectorAll<HTMLElement>("[data-style]")) {
    element.style.cssText = element.dataset.style ?? "";
    element.removeAttribute("data-style");
  }
  for (const element of container.querySelectorAll("[class]")) {
    if (element.matches("bdi.omitted")) labelNotice(element, messages);
    else if (!CLASS_PATTERN.test(element.className)) element.removeAttribute("class");
  }
  for (const box of container.querySelectorAll(".task")) {
    box.setAttribute("role", "img");
    box.setAttribute("aria-label", box.matches(".done") ? messages.taskDone : messages.taskOpen);
  }
  for (const list of container.querySelectorAll("ol")) keepListNumbers(list);
  for (const table of container.querySelectorAll("table")) {
    markPairedRows(table);
    table.classList.toggle("grid", !hasOwnBorders(table));
  }
  arrangeSpacedColumns(container, format, body.matches(".doc-content"));
  for (const block of container.querySelectorAll("pre")) {
    const hasOnlyText = !block.querySelector(':not(code), [style], [data-unstyled]:not([data-unstyled=""])');
    const content = hasOnlyText
      ? renderText(block.textContent ?? "", !block.hasAttribute("data-wraps"))
      : createElement("div", { className: "columns" }, [createElement("pre", {}, [...block.childNodes])]);
    renameElement(block, "div").replaceChildren(content);
  }
  container.className = format === "html" ? "markup authored" : "markup";
  container.classList.toggle("exact", !!container.querySelector(".paired, .spaced"));
  container.classList.toggle("has-spaced-rows", !!container.querySelector(".spaced"));
  // The author chose colours, and the transparent parts of images, for a white background.
  const hasColors = [container, ...container.querySelectorAll<HTMLElement>("[style]")].some(({ style }) =>
    style.cssText.includes("rgb"),
  );
  container.classList.toggle("paper", hasColors || !!container.querySelector("img"));
  return container;
}

/** A border may be a fraction bar, or divide groups of rows. The page draws its own only around cells that are all alike. */
function hasOwnBorders(table: HTMLTableElement): boolean {
  if (table.matches("[rules], [frame]")) return true;
  const parts = table.querySelectorAll<HTMLElement>(":scope > *, :scope > * > *, :scope > * > tr > *");
  const borderStyles = [...parts].flatMap(({ style }) =>
    ["top", "right", "bottom", "left"].map((side) => style.getPropertyValue(`border-${side}-style`)),
  );
  const hasBorderAttribute = table.matches('[border]:not([border="0"])');
  return borderStyles.some((style) => style && (hasBorderAttribute || style !== "none"));
}

/** A sheet that the record lacks may draw a tick or a cross in an empty element. */
function markAbsentIcon(element: Element): void {
  const isIcon = element.matches(`${ICON_SELECTOR}, div`) && !element.hasChildNodes() && !element.matches(".task");
  if (isIcon && unstyledElements.has(element)) element.append(createNotice(element.ownerDocument));
}

/** The `title` of a notice is the label that the record gives the omitted content. */
function labelNotice(notice: Element, messages: RendererMessages): void {
  const label = notice.getAttribute("title");
  notice.removeAttribute("title");
  if (!notice.textContent)
    notice.append(messages.omittedContent, ...(label ? [": ", createElement("bdi", {}, [label])] : []));
}

/** Any image that is not in the record becomes its description, with a link if it is on another site. */
function replaceRemoteImage(image: HTMLImageElement, messages: RendererMessages): void {
  const source = image.getAttribute("src") ?? "";
  if (RASTER_IMAGE_PATTERN.test(source)) return;
  const label = createElement("bdi", { className: "omitted" }, [messages.imageLabel]);
  image.alt ||= image.title;
  if (image.alt) {
    const description = createElement("a", {}, [image.alt]);
    const isLink = isExternalUrl(source) && !image.closest("a");
    label.append(": ", createElement("bdi", {}, [isLink ? markLink(description, source) : image.alt]));
  }
  if (image.dataset.unstyled) label.dataset.unstyled = image.dataset.unstyled;
  image.replaceWith(label);
}

/** Gives each item its written marker, and the list a margin for the longest one. */
function keepListNumbers(list: HTMLOListElement): void {
  let digitCount = String(list.start + list.children.length).length;
  for (const item of list.querySelectorAll<HTMLLIElement>(":scope > li")) {
    const marker = /^\d{1,9}[.)]$/.exec(item.dataset.marker ?? "")?.[0];
    if (marker) item.style.listStyleType = `"${marker} "`;
    digitCount = Math.max(digitCount, item.getAttribute("value")?.length ?? 0);
  }
  list.style.setProperty("--digit-count", String(digitCount));
}
