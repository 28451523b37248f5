// Reads the CSS that an HTML record declares for its elements. No sheet or `style` attribute reaches the page.

import { EM_SPACE } from "./characters.js";
import { checkLimit } from "./complexity.js";
import { computeCounters, formatCounter } from "./counters.js";
import { INLINE_SELECTOR } from "./inline-text.js";
import { listFontNames, readStyleSheets, type StyleRule } from "./style-rules.js";
import { isTextFont } from "./text-fonts.js";

/** Limits the matches of all rules plus the characters that they generate. More would make the cascade slow. */
const MAX_MATCH_COUNT = 200_000;
/** Limits an upper bound of the elements that the browser visits to match all selectors. */
const MAX_STEP_COUNT = 100_000_000;
/** To match one element against these, the browser may visit all others. */
const SCANNING_SELECTOR_PATTERN = /~(?!=)|:has\(| of /g;
/** Each element copies the counters in its scope, so more would be slow. Google Docs has 18 rules for each list. */
const MAX_COUNTER_RULE_COUNT = 500;
/** A few names and numbers, without a function or a keyword that refers to another element. */
const COUNTER_LIST_PATTERN = /^(?!.*(?:inherit|revert))[-\w ]{1,100}$/;
/** These pseudo-elements are not a part of a guide's text at rest. */
const IGNORED_PSEUDO_ELEMENT_PATTERN = /^(?:selection|backdrop|placeholder|file-selector-button|-webkit-|-moz-)/;
/** Captures the string, the attribute name, or the counter and its style, of one part of a `content` value. */
const CONTENT_PART_PATTERN =
  /("(?:\\.|[^"\\])*"|'(?:\\.|[^'\\])*')\s*|attr\(([-\w]+)\)\s*|counter\(([-\w]+)(?:, ?([-\w]+))?\)\s*/g;
/** The attributes of HTML that stand for a property. */
const PRESENTATIONAL_ATTRIBUTES = [
  ["font", "face", "font-family"],
  ["font", "color", "color"],
  ["font", "size", "font-size"],
  ["body", "text", "color"],
  ["body, table, thead, tbody, tfoot, tr, td, th", "bgcolor", "background-color"],
  ["body, table, thead, tbody, tfoot, tr, td, th", "background", "background-image"],
  ["thead, tbody, tfoot, tr, td, th", "valign", "vertical-align"],
  ["table, col, colgroup, td, th", "width", "width"],
  ["tr, td, th", "height", "height"],
] as const;
/** The style of the elements that the page replaces with others, and of the attributes without a value. */
const PRESENTATIONAL_STYLES = {
  "dialog:not([open]), [popover], [hidden]:not([hidden=until-found i])": "display:none",
  address: "font-style:italic",
  big: "font-size:larger",
  center: "text-align:center",
  fieldset: "border:1px solid;padding:0.5em",
  "nobr, td[nowrap], th[nowrap]": "white-space:nowrap",
  tt: "font-family:monospace",
};
const PRESENTATIONAL_SELECTOR = Object.keys(PRESENTATIONAL_STYLES).join();
/** The sizes 1 to 7 of a `font` element. */
const FONT_SIZE_KEYWORDS = ["x-small", "small", "medium", "large", "x-large", "xx-large", "xxx-large"];
/** Limits the characters that all pseudo-elements generate, since `attr()` can repeat a long attribute. */
const MAX_GENERATED_LENGTH = 65_536;
/** Google Docs imports its fonts. Such a sheet has no other rule, and text-fonts.ts checks each font that is used. */
const FONT_IMPORT_PATTERN =
  /@import url\(["']?https:\/\/(?:themes\.googleusercontent\.com\/fonts|fonts\.googleapis\.com)\/css2?\?/gi;
/** Word, LibreOffice and Google Docs write these classes without a rule. */
const EXPORTED_CLASS_PATTERN = /^(?:doc-content|sd(?:foot|end)notesym|western|cjk|ctl|SpellE|GramE)$/;
/** The classes that markdown.ts writes around text. */
const OWN_CLASS_PATTERN =
  /^(?:callout-(?:title|note|tip|important|warning|caution)|footnote(?:s|-item|-ref|-backref))$/;

export interface ElementStyle {
  /** Belongs to no element of the page, so its URLs are never requested. */
  declaration: CSSStyleDeclaration;
  /** The declarations of the conditional rules that match the element. */
  conditionalStyles: CSSStyleDeclaration[];
  /** A pseudo-element or an at-rule that applies to the element, and that the page cannot draw. */
  unsupportedRule: string | undefined;
  /** Whether `font-family` names a font that may draw other characters. The author may have seen any of its fallbacks. */
  hasUnknownFont: boolean;
  /** Whether a class or a tag may have a style that the record does not contain. */
  isIncomplete: boolean;
  /** Whether the element is one of those whose content the page omits. */
  isOmitted?: boolean;
}

export type ElementStyles = WeakMap<Element, ElementStyle>;

/** Returns `undefined` if nothing styles `element`. */
export type StyleReader = (element: Element, isKnownTag: boolean) => ElementStyle | undefined;

/**
 * Matches the record's own sheets against the document of `root`, and inserts the text that they generate. `totalDepth`
 * is the sum of the depths of its elements.
 */
export function createStyleReader(root: Element, totalDepth: number): StyleReader {
  const { rules, fontNames, textFontAliases, unsupportedRule } = readStyleSheets(root);
  const unsupportedRules = new Map<Element, string | undefined>([[root, unsupportedRule]]);
  const matchesByPseudoElement = new Map<string, Map<Element, StyleRule[]>>();
  const elementCount = root.getElementsByTagName("*").length;
  let [matchCount, stepCount] = [0, 0];
  for (const rule of rules.filter(({ pseudoElement }) => !IGNORED_PSEUDO_ELEMENT_PATTERN.test(pseudoElement))) {
    const matches = matchesByPseudoElement.get(rule.pseudoElement) ?? new Map<Element, StyleRule[]>();
    matchesByPseudoElement.set(rule.pseudoElement, matches);
    const scanCount = rule.selector.match(SCANNING_SELECTOR_PATTERN)?.length ?? 0;
    stepCount += (rule.selector.includes(" ") ? totalDepth : elementCount) + scanCount * elementCount * totalDepth;
    const isValid = stepCount <= MAX_STEP_COUNT && CSS.supports(`selector(${rule.selector})`);
    const elements = isValid ? root.ownerDocument.querySelectorAll(rule.selector) : [];
    matchCount += elements.length * (1 + rule.style.content.length);
    if (!isValid || matchCount > MAX_MATCH_COUNT) unsupportedRules.set(root, rule.selector);
    if (matchCount > MAX_MATCH_COUNT) break;
    for (const element of elements) if (!matches.get(element)?.push(rule)) matches.set(element, [rule]);
  }
  const elementRules = matchesByPseudoElement.get("") ?? new Map<Element, StyleRule[]>();
  const counters = readCounters(root, rules, elementRules, matchesByPseudoElement.get("before"));
  const generatedElements = new Set<Element>();
  let generatedLength = 0;
  // A marker precedes `::before`, so it is inserted after it.
  for (const name of [...matchesByPseudoElement.keys()].filter(Boolean).sort()) {
    for (const [element, matchedRules] of matchesByPseudoElement.get(name) ?? []) {
      const text = computeGeneratedText(
        element,
        name,
        matchedRules,
        name === "before" ? counters?.get(element) : undefined,
      );
      if (text === undefined) unsupportedRules.set(element, `::${name}`);
      if (typeof text !== "string") continue;
      generatedLength += text.length;
      checkLimit("generated characters", generatedLength, MAX_GENERATED_LENGTH);
      const span = Object.assign(root.ownerDocument.createElement("span"), { textContent: text });
      // A marker is never the sign of the number after it.
      if (name === "marker") span.textContent = text.replace(/\S$/, `$&${EM_SPACE}`);
      element[name === "after" ? "append" : "prepend"](span);
      if (name === "marker") element.setAttribute("type", "none");
      elementRules.set(span, matchedRules);
      generatedElements.add(span);
    }
  }
  return (element, isKnownTag) => {
    // Most elements have no style, and computing a cascade for each would be slow.
    const hasStyle = element.hasAttributes() || elementRules.has(element) || unsupportedRules.get(element);
    if (!hasStyle && isKnownTag && !element.matches(PRESENTATIONAL_SELECTOR)) return undefined;
    const matchedRules = elementRules.get(element) ?? [];
    const declaration = computeCascade(matchedRules, readPresentationalStyle(element), element.getAttribute("style"));
    if (generatedElements.has(element)) declaration.removeProperty("content");
    const conditionalStyles = matchedRules.filter((rule) => rule.isConditional).map((rule) => rule.style);
    const hasRule = matchedRules.some((rule) => !rule.isConditional && rule.style.length > 0);
    const isIncomplete = !hasRule && (!isKnownTag || element.hasAttribute("class"));
    const namedFonts = listFontNames(declaration);
    const hasOwnFont = namedFonts.some((name) => fontNames.has(name));
    const hasUnknownFont = !namedFonts.every((name) => isTextFont(name) || textFontAliases.has(name));
    const unsupportedRule = hasOwnFont ? "@font-face" : unsupportedRules.get(element);
    if (!declaration.length && !conditionalStyles.length && !isIncomplete && !unsupportedRule) return undefined;
    return { declaration, conditionalStyles, unsupportedRule, hasUnknownFont, isIncomplete };
  };
}

/** Returns `undefined` if no rule shows a counter, or if the counters depend on the device or on a pseudo-element. */
function readCounters(
  root: Element,
  rules: StyleRule[],
  elementRules: Map<Element, StyleRule[]>,
  beforeRules: Map<Element, StyleRule[]> | undefined,
): Map<Element, Map<string, number>> | undefined {
  const counterRules = rules.filter(({ style }) => style.counterReset || style.counterIncrement);
  const isSupported =
    rules.some(({ style }) => style.content.includes("counter(")) &&
    counterRules.length <= MAX_COUNTER_RULE_COUNT &&
    counterRules.every(
      (rule) =>
        !rule.isConditional &&
        !rule.pseudoElement &&
        COUNTER_LIST_PATTERN.test(`${rule.style.counterReset} ${rule.style.counterIncrement}`),
    );
  if (!isSupported || root.querySelector("[style*=counter i]")) return undefined;
  const getStyle = (element: Element): CSSStyleDeclaration =>
    computeCascade(elementRules.get(element) ?? [], "", element.getAttribute("style"));
  return computeCounters(root, getStyle, (element) => beforeRules?.has(element) ?? false);
}

function computeCascade(rules: StyleRule[], defaultText = "", inlineText: string | null = ""): CSSStyleDeclaration {
  const { style } = document.createElement("span");
  const ruleText = rules.map((rule) => (rule.isConditional ? "" : rule.style.cssText)).join("");
  style.cssText = defaultText + ruleText + (inlineText ?? "");
  return style;
}

/** Returns the CSS that the attributes of `element` stand for. */
function readPresentationalStyle(element: Element): string {
  const { style } = document.createElement("span");
  for (const [selector, cssText] of Object.entries(PRESENTATIONAL_STYLES)) {
    if (element.matches(selector)) style.cssText += cssText;
  }
  for (const [selector, attribute, property] of PRESENTATIONAL_ATTRIBUTES) {
    const value = element.getAttribute(attribute)?.trim();
    if (value && element.matches(selector)) style.setProperty(property, convertAttribute(attribute, value));
  }
  return style.cssText;
}

/** Returns the CSS value of one of `PRESENTATIONAL_ATTRIBUTES`. */
function convertAttribute(name: string, value: string): string {
  if (name === "face") return quoteFontNames(value);
  if (name === "background") return "url()";
  if (name === "width" || name === "height")
    return value.replace(/^([\d.]+)(%?).*/s, (_, number, unit) => number + (unit || "px"));
  if (name === "valign") return value.replace(/^center$/i, "middle");
  if (name !== "size") return value.replace(/^[\da-f]{6}$/i, "#$&");
  const size = Number.parseInt(value, 10) + (/^[-+]/.test(value) ? 3 : 0);
  return FONT_SIZE_KEYWORDS[Math.min(Math.max(size, 1), 7) - 1] ?? "";
}

/** Word processors write names such as `Wingdings 2` and `.VnTime` in `face`, which are invalid CSS without quotes. */
function quoteFontNames(face: string): string {
  if (CSS.supports("font-family", face)) return face;
  const names = face.split(",").map((name) => name.replace(/["'\\\s]+/g, " ").trim());
  return names.flatMap((name) => (name ? `"${name}"` : [])).join();
}

/** Returns the text of the pseudo-element `name`, `null` if it draws nothing, or `undefined` if it is unsupported. */
function computeGeneratedText(
  element: Element,
  name: string,
  rules: StyleRule[],
  counters: Map<string, number> | undefined,
): string | null | undefined {
  if (!/^(?:before|after|marker)$/.test(name)) return undefined;
  if (element.matches(name === "marker" ? ":not(li)" : "img, br, head, head *")) return null;
  if (rules.some((rule) => rule.isConditional && rule.style.content)) return undefined;
  const style = computeCascade(rules);
  if (/^(?:none|normal|)$/.test(style.content) || style.display === "none") return null;
  const content = style.content.replace(/ \/ "[^"]*"$/, "");
  if (content.replace(CONTENT_PART_PATTERN, "") || !element.closest("body")) return undefined;
  const parts = Array.from(
    content.matchAll(CONTENT_PART_PATTERN),
    ([, string, attribute, counter = "", counterStyle]) => {
      if (string !== undefined) return unescapeString(string.slice(1, -1));
      if (attribute !== undefined) return element.getAttribute(attribute) ?? "";
      // The browser's own counter of list items is not computed.
      const value = counter === "list-item" ? undefined : counters?.get(counter);
      return value === undefined ? undefined : formatCounter(value, counterStyle);
    },
  );
  if (parts.includes(undefined)) return undefined;
  const length = parts.reduce((total, part) => total + (part?.length ?? 0), 0);
  checkLimit("generated characters", length, MAX_GENERATED_LENGTH);
  const text = parts.join("");
  // An icon font draws the characters for private use.
  if (/\p{Co}/u.test(text)) return undefined;
  const onlyClearsFloats = [...style].every((property) => /^(?:content|display|clear|box-sizing)$/.test(property));
  return !text.trim() && name !== "marker" && onlyClearsFloats && !element.matches(INLINE_SELECTOR) ? null : text;
}

function unescapeString(text: string): string {
  return text.replace(
    /\\([\da-f]{1,6})\s?|\\(.)/gi,
    (_, code, character) => character ?? String.fromCodePoint(Math.min(Number.parseInt(code, 16), 0x10fffd)),
  );
}

/**
 * Returns a test of whether an element depends on a sheet that the record lacks. It does if no sheet of the record names
 * one of its classes. The `body` also does if the record refers to another sheet. The selector `[class]` declares that
 * the record's sheets are complete.
 */
export function createAbsentStyleTest(root: Element): (element: Element) => boolean {
  const source = Array.from(root.querySelectorAll("style"), (sheet) => sheet.textContent).join("\n");
  if (/\[class\]\s*\{/.test(source)) return () => false;
  const classNames = new Set(Array.from(source.matchAll(/\.([-\w\u0080-\uffff]+)/g), ([, name]) => name));
  const refersToSheet =
    /@import/i.test(source.replace(FONT_IMPORT_PATTERN, "")) || root.querySelector("link[rel~=stylesheet i]") !== null;
  return (element) =>
    (refersToSheet && element.matches("body")) ||
    [...element.classList].some(
      (name) => !classNames.has(name) && !OWN_CLASS_PATTERN.test(name) && !isExportedClass(name, element),
    );
}

function isExportedClass(name: string, element: Element): boolean {
  return EXPORTED_CLASS_PATTERN.test(name) || (name === "start" && element.matches("[class*=lst-kix_]"));
}
