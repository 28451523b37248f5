// The allow-list of HTML. An element that a browser would show keeps its text, or leaves a notice.

import createSanitizer, { type Config, type DOMPurify } from "dompurify";
import { checkNesting, checkSourceComplexity, checkTreeComplexity } from "./complexity.js";
import { createAbsentStyleTest, createStyleReader, type ElementStyles, type StyleReader } from "./styles.js";

const STRUCTURAL_TAGS =
  "a abbr b bdi blockquote br caption cite code col colgroup dd del details dfn div dl dt em figcaption figure h1 h2 h3 h4 h5 h6 hr " +
  "i img ins kbd li mark ol p pre q s samp small span strong sub summary sup table tbody td tfoot th thead time tr u ul var";
/** The page has its own landmarks and no forms. Unwrapping these elements instead would join the text of two of them. */
export const REPLACED_TAGS = {
  div: "address article aside center dialog fieldset footer form header hgroup legend main nav search section",
  bdi: "bdo",
  pre: "listing",
  s: "strike",
  ul: "dir menu",
};
/** Their content cannot be shown, so a notice replaces them. */
export const OMITTED_TAGS = (
  "audio canvas embed iframe input math meter noembed noframes object plaintext progress select svg textarea title " +
  "video xmp"
).split(" ");
/** A browser shows no content for these. */
export const UNDRAWN_TAGS = "area base datalist head link meta param rp script source style template track wbr".split(
  " ",
);
const ALLOWED_TAGS = [STRUCTURAL_TAGS, ...Object.values(REPLACED_TAGS)].flatMap((tags) => tags.split(" "));

const SHADOWING_SELECTOR = "button, embed, fieldset, form, iframe, img, input, object, output, select, textarea";

export const END_MARKER_SELECTOR = "hr.tpir-end-of-record";

const SANITIZER_CONFIG: Config & { RETURN_DOM: true } = {
  ALLOWED_TAGS,
  ALLOWED_ATTR: (
    "align alt border cellpadding cellspacing class colspan data-marker dir frame href id lang open reversed rowspan rules " +
    "scope span src start title type value"
  ).split(" "),
  // The protocols of links.ts, or a relative URL. The default pattern lacks `geo`.
  ALLOWED_URI_REGEXP: /^(?:(?:https?|mailto|tel|sms|geo):|[^a-z]|[a-z+.-]+(?:[^a-z+.:-]|$))/i,
  ALLOW_ARIA_ATTR: false,
  ALLOW_DATA_ATTR: false,
  ADD_URI_SAFE_ATTR: ["data-marker"],
  FORBID_CONTENTS: [...OMITTED_TAGS, ...UNDRAWN_TAGS],
  SANITIZE_NAMED_PROPS: true,
  WHOLE_DOCUMENT: true,
  RETURN_DOM: true,
};

/** The styles that the sanitizer has dropped from the elements that it returns. */
export const droppedStyles: ElementStyles = new WeakMap();
/** The returned elements that depend on a style sheet that their record lacks. */
export const unstyledElements = new WeakSet<Element>();
let sanitizer: DOMPurify | undefined;
/** These belong to the document that is being sanitized. */
let readStyle: StyleReader | undefined;
let lacksStyle = (_: Element): boolean => false;

/** Returns the body of a document that has no window, and so loads no resource. */
export function sanitizeHtml(html: string): HTMLElement {
  if (!sanitizer) {
    sanitizer = createSanitizer(window);
    sanitizer.addHook("uponSanitizeElement", (node, { tagName }) => {
      if (node instanceof Element) prepareElement(node, tagName);
    });
  }
  // Without support, the sanitizer would return its input.
  if (!sanitizer.isSupported) throw new Error("this browser does not support the HTML sanitizer");
  checkSourceComplexity(html);
  const root = sanitizer.sanitize(html, SANITIZER_CONFIG) as HTMLElement;
  readStyle = undefined;
  // The sanitizer removes an allowed element, with its content, if it suspects an attack on the parser.
  for (const removal of sanitizer.removed) {
    const element = "element" in removal ? removal.element : undefined;
    if (element instanceof HTMLElement && ALLOWED_TAGS.includes(element.localName) && element.textContent?.trim()) {
      throw new Error(`the sanitizer removed the content of a <${element.localName}> element`);
    }
  }
  return root.querySelector("body") ?? root.ownerDocument.createElement("body");
}

/** html.ts gives an empty notice its text. */
export function createNotice(ownerDocument: Document, title = ""): HTMLElement {
  return Object.assign(ownerDocument.createElement("bdi"), { className: "omitted" }, title ? { title } : {});
}

/** Returns the text that `element` declares as the meaning of an icon or a drawing. */
function readLabel(element: Element): string {
  const [label, title] = [element.getAttribute("aria-label"), element.getAttribute("title")];
  return (label || element.querySelector(":scope > title")?.textContent || title || "").trim();
}

/** The `name` or `id` of a control or an image shadows the property of that name on its form and its document. */
function removeShadowingNames(root: Element): void {
  const { getAttribute, removeAttribute } = Element.prototype;
  for (const element of root.querySelectorAll(SHADOWING_SELECTOR)) {
    for (const attribute of ["name", "id"]) {
      const name = getAttribute.call(element, attribute) ?? "";
      if (name in HTMLFormElement.prototype || name in Document.prototype) removeAttribute.call(element, attribute);
    }
  }
}

/** The sanitizer removes an element that has a comment, and text that resembles a tag. */
function removeComments(root: Element): void {
  const iterator = document.createNodeIterator(root, NodeFilter.SHOW_COMMENT | NodeFilter.SHOW_PROCESSING_INSTRUCTION);
  for (let node = iterator.nextNode(); node; node = iterator.nextNode()) node.parentNode?.removeChild(node);
}

function prepareDocument(root: Element): void {
  removeShadowingNames(root);
  checkTreeComplexity(root);
  const totalDepth = checkNesting(root);
  removeComments(root);
  // The marker must not keep the element before it from matching `:last-child`.
  const endMarker = root.querySelector(END_MARKER_SELECTOR);
  const parent = endMarker?.parentNode;
  endMarker?.remove();
  [readStyle, lacksStyle] = [createStyleReader(root, totalDepth), createAbsentStyleTest(root)];
  if (endMarker) parent?.append(endMarker);
}

/** Runs before the sanitizer checks `element`, and adds only allowed elements. */
function prepareElement(element: Element, tagName: string): void {
  if (tagName === "html") prepareDocument(element);
  if (UNDRAWN_TAGS.includes(tagName) || element.closest("head")) return;
  const { ownerDocument } = element;
  const isAllowed = ALLOWED_TAGS.includes(tagName) || tagName === "body" || tagName === "html";
  const style = readStyle?.(element, isAllowed || /^(?:big|font|nobr|tt)$/.test(tagName));
  if (element.matches("input[type=hidden i]")) return;
  if (tagName === "a" && !element.id && element.hasAttribute("name")) element.id = element.getAttribute("name") ?? "";
  // Word saves tabs as spaces, and states their number.
  const tabCount = /mso-tab-count:\s*(\d{1,2})/.exec(element.getAttribute("style") ?? "")?.[1];
  if (tabCount && !element.textContent?.trim()) element.textContent = "\t".repeat(Number(tabCount));
  const [label, isOmitted] = [readLabel(element), OMITTED_TAGS.includes(tagName)];
  const isEmpty = !element.firstElementChild && !element.textContent?.trim();
  const fillsCell = (): boolean => element.parentElement?.closest("td, th")?.textContent?.trim() === "";
  const isIcon = isEmpty && !isOmitted && !element.matches("br, col, colgroup, hr, img, .omitted");
  // Icon libraries add `aria-hidden` to every icon, so it does not declare a decoration.
  if (isIcon && (label || element.matches("[aria-hidden]") || (element.matches("i[class]") && fillsCell()))) {
    element.append(createNotice(ownerDocument, label));
  }
  if (label && tagName === "img") element.setAttribute("title", label);
  let replacement = element;
  if (isOmitted) {
    replacement = createNotice(ownerDocument, label);
    element.before(replacement);
    if (style) style.isOmitted = true;
  } else if (!isAllowed) {
    replacement = tagName === "button" ? createNotice(ownerDocument) : ownerDocument.createElement("span");
    for (const name of ["dir", "id", "lang"].filter((name) => element.hasAttribute(name))) {
      replacement.setAttribute(name, element.getAttribute(name) ?? "");
    }
    replacement.append(...element.childNodes);
    element.after(replacement);
  }
  if (tagName !== "html" && lacksStyle(element)) unstyledElements.add(replacement);
  if (style && !droppedStyles.has(replacement)) droppedStyles.set(replacement, style);
}
