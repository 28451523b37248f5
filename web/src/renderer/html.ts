// Turns HTML, also that of Markdown, into elements that run no script and request nothing.

import createSanitizer, { type Config, type DOMPurify } from "dompurify";
import { createElement, renameElement } from "./elements.js";
import { isExternalUrl, markLink } from "./links.js";
import type { RendererMessages } from "./options.js";
import { renderText } from "./text.js";

const STRUCTURAL_TAGS =
  "a abbr b bdi blockquote br caption cite code dd del details dfn div dl dt em figcaption figure h1 h2 h3 h4 h5 h6 hr " +
  "i img ins kbd li mark ol p pre q s samp small span strong sub summary sup table tbody td tfoot th thead time tr u ul var";
/** The page has its own landmarks and no forms. Unwrapping these elements instead would join the text of two of them. */
const REPLACED_TAGS = {
  div: "address article aside center dialog fieldset footer form header hgroup legend main nav search section",
  bdi: "bdo",
  s: "strike",
  ul: "dir menu",
};
/** Their content cannot be shown, so a notice takes their place. */
const OMITTED_TAGS = "audio canvas embed iframe math object select svg textarea video".split(" ");
/** The classes that markdown.ts writes. */
const CLASS_PATTERN = /^(?:callout-[a-z]+|task(?: done)?|footnotes|footnote-ref)$/;
const RASTER_IMAGE_PATTERN = /^data:image\/(?:avif|gif|jpeg|png|webp)[;,]/i;

const SANITIZER_CONFIG: Config & { RETURN_DOM: true } = {
  ALLOWED_TAGS: [STRUCTURAL_TAGS, ...Object.values(REPLACED_TAGS)].flatMap((tags) => tags.split(" ")),
  ALLOWED_ATTR:
    "align alt class colspan data-marker dir hidden href id lang open reversed rowspan scope src start title type value".split(
      " ",
    ),
  ALLOW_ARIA_ATTR: false,
  ALLOW_DATA_ATTR: false,
  ADD_URI_SAFE_ATTR: ["data-marker"],
  ADD_FORBID_CONTENTS: [...OMITTED_TAGS, "button"],
  SANITIZE_NAMED_PROPS: true,
  WHOLE_DOCUMENT: true,
  RETURN_DOM: true,
};

let sanitizer: DOMPurify | undefined;

/** Returns the body of a document that has no window, and so loads no resource. */
export function sanitizeHtml(html: string): HTMLElement {
  if (!sanitizer) {
    sanitizer = createSanitizer(window);
    sanitizer.addHook("uponSanitizeElement", (node, { tagName }) => {
      if (!OMITTED_TAGS.includes(tagName) || (node as Element).getAttribute("aria-hidden") === "true") return;
      const notice = node.ownerDocument?.createElement("bdi");
      notice?.classList.add("omitted");
      if (notice) node.parentNode?.insertBefore(notice, node);
    });
  }
  // Without support, the sanitizer would return its input.
  if (!sanitizer.isSupported) throw new Error("this browser does not support the HTML sanitizer");
  const root = sanitizer.sanitize(html, SANITIZER_CONFIG) as HTMLElement;
  return root.querySelector("body") ?? root.ownerDocument.createElement("body");
}

export function renderHtml(html: string, messages: RendererMessages): HTMLElement {
  const body = sanitizeHtml(html);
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
  for (const element of container.querySelectorAll("[class]")) {
    if (element.matches("bdi.omitted")) element.textContent ||= messages.omittedContent;
    else if (!CLASS_PATTERN.test(element.className)) element.removeAttribute("class");
  }
  for (const box of container.querySelectorAll(".task")) {
    box.setAttribute("role", "img");
    box.setAttribute("aria-label", box.matches(".done") ? messages.taskDone : messages.taskOpen);
  }
  for (const list of container.querySelectorAll("ol")) keepListNumbers(list);
  for (const block of container.querySelectorAll("pre")) {
    const hasOnlyText = !block.querySelector(":not(code)");
    const content = hasOnlyText
      ? renderText(block.textContent ?? "", true)
      : createElement("div", { className: "columns" }, [createElement("pre", {}, [...block.childNodes])]);
    renameElement(block, "div").replaceChildren(content);
  }
  return container;
}

/** Any image that is not in the record becomes its description, with a link if it is on another site. */
function replaceRemoteImage(image: HTMLImageElement, messages: RendererMessages): void {
  const source = image.getAttribute("src") ?? "";
  if (RASTER_IMAGE_PATTERN.test(source)) return;
  const label = createElement("bdi", { className: "omitted" }, [messages.imageLabel]);
  if (image.alt) {
    const description = createElement("a", {}, [image.alt]);
    const isLink = isExternalUrl(source) && !image.closest("a");
    label.append(": ", createElement("bdi", {}, [isLink ? markLink(description, source) : image.alt]));
  }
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
