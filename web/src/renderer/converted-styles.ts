// Gives the styles of allowed-styles.ts their effect, and frames each element that has any other. The `data-unstyled`
// attribute names the cause of a frame, and `data-style` has the declarations that html.ts applies.

import { isConverted, isNeutral, MIN_FONT_SIZE_PX } from "./allowed-styles.js";
import { addDeclaration, applyDeclarations, type Box, formatLength, INITIAL_BOX } from "./applied-styles.js";
import {
  areSimilar,
  BLACK,
  blendColors,
  type Color,
  formatColor,
  LINK_COLOR,
  parseColor,
  selectReadableColor,
  WHITE,
} from "./colors.js";
import { INLINE_SELECTOR } from "./inline-text.js";
import { createNotice } from "./sanitizer.js";
import { listFontNames } from "./style-rules.js";
import type { ElementStyle, ElementStyles } from "./styles.js";
import { convertSymbols, SYMBOL_FONT_PATTERN } from "./symbol-fonts.js";

/** White space that may put text in a column. Two spaces after a sentence do not. */
const COLUMN_GAP_PATTERN = /\t|(?:^|[^.!?]) {2}/;
/** The defaults that Google Docs declares for a run of text. */
const DEFAULT_DECLARATION_PATTERN =
  /(?:font-style: normal|font-weight: 400|text-decoration: none|vertical-align: baseline);/g;
/** A browser's own style sheet gives these a size, an indentation or a colour. */
const DEFAULT_STYLE_SELECTOR =
  "h1, h2, h3, h5, h6, small, sub, sup, ul, ol, dir, menu, li, dd, blockquote, figure, table, td, th, a, mark, [align]";
const YELLOW: Color = [255, 255, 0, 1];

/** What an element inherits in the record's own drawing. */
interface InheritedStyle extends Box {
  /** Empty for a font that draws the stored characters. */
  symbolFont: string;
  /** The nearest element that names a font, its declaration, and whether each font in it draws the stored characters. */
  namedFont?: { element: HTMLElement; cssText: string; isUnicode: boolean };
  isStruck: boolean;
  /** A value of `white-space` or `white-space-collapse`. */
  whiteSpace: string;
  color: Color;
  background: Color;
}

const INITIAL_STYLE: InheritedStyle = {
  symbolFont: "",
  isStruck: false,
  whiteSpace: "",
  ...INITIAL_BOX,
  color: BLACK,
  background: WHITE,
};

/** The style of each text node that `convertStyles` has visited or created. */
export const textStyles = new WeakMap<Node, InheritedStyle>();

/** Returns whether a style hides its element. */
export function isHiddenByStyle({ declaration }: ElementStyle): boolean {
  const isTransparent = declaration.opacity === "0";
  return declaration.display === "none" || /hidden|collapse/.test(declaration.visibility) || isTransparent;
}

/**
 * `element` must be sanitized, and its hidden descendants replaced. Returns the largest total of the horizontal offsets
 * of a box in it, in pixels.
 */
export function convertStyles(element: HTMLElement, styles: ElementStyles, parentStyle = INITIAL_STYLE): number {
  const style = styles.get(element);
  if (style?.isOmitted) return 0;
  if (style) checkDeclarations(element, style);
  const hasStyle = style || element.matches(DEFAULT_STYLE_SELECTOR);
  const inherited = hasStyle ? inheritStyle(element, style, parentStyle) : parentStyle;
  if (style) {
    applyColors(element, style.declaration, inherited, parentStyle);
    if (!element.dataset.unstyled) removeRedundantDeclarations(style.declaration, inherited, parentStyle);
  }
  let maxIndent = inherited.offsets.left + inherited.offsets.right + Math.max(0, inherited.textIndent);
  // A font whose characters are converted is no longer a dropped style.
  if (inherited.symbolFont) style?.declaration.removeProperty("font-family");
  for (const node of [...element.childNodes]) {
    if (node instanceof HTMLElement) maxIndent = Math.max(maxIndent, convertStyles(node, styles, inherited));
    else if (node instanceof Text) convertText(node, element, inherited);
  }
  const { verticalAlign, fontVariantPosition } = style?.declaration ?? {};
  const position = [verticalAlign, fontVariantPosition].find((value) => value === "super" || value === "sub");
  if (position && element.matches(`${INLINE_SELECTOR}:not(sub, sup)`)) {
    const wrapper = element.ownerDocument.createElement(position.slice(0, 3));
    wrapper.append(...element.childNodes);
    element.append(wrapper);
  }
  // An element without text may draw a shape, such as a minus sign or a tick.
  const isEmpty = (): boolean => !element.textContent?.trim() && !element.querySelector("img, td, th, .omitted");
  if (element.dataset.unstyled && !element.matches("img, hr, br, col, colgroup, .omitted") && isEmpty()) {
    element.append(createNotice(element.ownerDocument));
  }
  return maxIndent;
}

/** A declaration that repeats the inherited or the default value is no change of style inside a number. */
function removeRedundantDeclarations(
  declaration: CSSStyleDeclaration,
  inherited: InheritedStyle,
  parent: InheritedStyle,
): void {
  // The size of a keyword or a function is only estimated.
  if (inherited.fontSize === parent.fontSize && /^\d/.test(declaration.fontSize)) declaration.fontSize = "";
  if (inherited.namedFont?.cssText === parent.namedFont?.cssText) declaration.fontFamily = "";
  if (areSimilar(inherited.color, parent.color, 1)) declaration.color = "";
  declaration.cssText = declaration.cssText.replace(DEFAULT_DECLARATION_PATTERN, "");
}

function frameElement(element: HTMLElement, cause: string): void {
  // A column has no box that could have a frame.
  ((element.matches("col, colgroup") && element.closest("table")) || element).dataset.unstyled ??= cause;
}

function checkDeclarations(element: HTMLElement, style: ElementStyle): void {
  const { declaration, conditionalStyles, unsupportedRule } = style;
  if (unsupportedRule) frameElement(element, unsupportedRule);
  if (element.matches("html, body") && isHiddenByStyle(style)) frameElement(element, declaration.cssText);
  const sources = [declaration, ...conditionalStyles];
  for (const source of sources) {
    // A declaration can combine with one of another source, as `overflow` does with `height`.
    const contexts = source === declaration ? sources : [declaration, source];
    for (const longhand of source) {
      // In Firefox, `vertical-align` is a shorthand.
      const name = /^(?:alignment-baseline|baseline-)/.test(longhand) ? "vertical-align" : longhand;
      const value = source.getPropertyValue(name);
      if (value === declaration.getPropertyValue(name) && isConverted(name, value, element)) continue;
      if (!contexts.every((context) => isNeutral(name, value, element, context)))
        frameElement(element, `${name}: ${value}`);
    }
  }
}

function inheritStyle(element: HTMLElement, style: ElementStyle | undefined, parent: InheritedStyle): InheritedStyle {
  const { declaration = document.createElement("span").style, hasUnknownFont } = style ?? {};
  const isInline = element.matches(INLINE_SELECTOR);
  if (/^(?:ltr|rtl)$/.test(declaration.direction) && (!isInline || /embed|isolate/.test(declaration.unicodeBidi))) {
    element.dir = declaration.direction;
  }
  const getValue = (name: string): string => declaration.getPropertyValue(name).replace(/^(?:inherit|unset)$/, "");
  const readColor = (name: string, initialColor?: Color): Color | undefined => {
    const value = getValue(name);
    if (value === "initial") return initialColor;
    const color = value === "currentcolor" ? inherited.color : value ? parseColor(value) : undefined;
    if (value && !color) frameElement(element, `${name}: ${value}`);
    return color;
  };
  const inherited = { ...parent, ...applyDeclarations(element, declaration, parent) };
  if (getValue("font-family")) {
    const [firstName = ""] = listFontNames(declaration);
    inherited.symbolFont = SYMBOL_FONT_PATTERN.test(firstName) ? firstName : "";
    inherited.namedFont = { element, cssText: `font-family: ${declaration.fontFamily}`, isUnicode: !hasUnknownFont };
  }
  inherited.isStruck ||= declaration.textDecorationLine.includes("line-through") && !element.matches("s, del");
  inherited.whiteSpace = getValue("white-space-collapse") || getValue("white-space") || parent.whiteSpace;
  const wrapMode = getValue("text-wrap-mode") || getValue("white-space");
  // Like a width, this has an effect only in a table that paired-lines.ts draws as on a desktop.
  if (wrapMode === "nowrap") element.dataset.nowrap = "";
  const isMark = element.matches("mark");
  const defaultColor = element.matches("a[href]") ? LINK_COLOR : isMark ? BLACK : parent.color;
  inherited.color = readColor("color", BLACK) ?? (declaration.color ? parent.color : defaultColor);
  const defaultBackground = isMark && !declaration.backgroundColor ? YELLOW : parent.background;
  inherited.background = blendColors(readColor("background-color") ?? defaultBackground, parent.background);
  return inherited;
}

/** A record whose colours repeat the defaults gets no declaration, and so follows the page's colour scheme. */
function applyColors(
  element: HTMLElement,
  declaration: CSSStyleDeclaration,
  inherited: InheritedStyle,
  parent: InheritedStyle,
): void {
  const hasOwnColors = element.matches("a[href], mark");
  if (declaration.color && (hasOwnColors || String(inherited.color) !== String(parent.color))) {
    addDeclaration(element, "color", formatColor(inherited.color));
  }
  const isChanged = !areSimilar(inherited.background, parent.background, 1);
  const isOpaque = parseColor(declaration.backgroundColor)?.[3] === 1;
  // A cell may cover the colour of its column.
  const coversColumn =
    isOpaque && element.matches("tbody, tr, td, th") && !!element.closest("table")?.querySelector(":scope > colgroup");
  if (!isChanged && !coversColumn && !(declaration.backgroundColor && element.matches("mark"))) return;
  const isShape =
    !element.matches("td, th, col, colgroup, :not(:empty)") && /width|height|padding/.test(declaration.cssText);
  if (isShape) frameElement(element, "background-color");
  // A cell that stays in view while its table scrolls takes its opaque background from `--background`.
  for (const name of ["background-color", "--background"])
    addDeclaration(element, name, formatColor(inherited.background));
}

function convertText(node: Text, parent: HTMLElement, style: InheritedStyle): void {
  const { ownerDocument } = node;
  textStyles.set(node, style);
  if (node.data.trim()) {
    if (style.fontSize === 0 || style.color[3] === 0) {
      node.replaceWith(createNotice(ownerDocument));
      return;
    }
    const isFaint = areSimilar(blendColors(style.color, style.background), style.background);
    if (isFaint || !(style.fontSize >= MIN_FONT_SIZE_PX)) {
      if (!parent.closest("[data-unstyled]")) frameElement(parent, isFaint ? "color" : "font-size");
      // An unsupported declaration, such as a background image, may make the text readable in the author's browser.
      const wrapper = parent.insertBefore(ownerDocument.createElement("span"), node);
      wrapper.append(node);
      if (isFaint) addDeclaration(wrapper, "color", formatColor(selectReadableColor(style.background)));
      if (isFaint) addDeclaration(wrapper, "background-color", formatColor(style.background));
      if (style.fontSize < MIN_FONT_SIZE_PX) addDeclaration(wrapper, "font-size", formatLength(INITIAL_BOX.fontSize));
    }
    if (style.symbolFont) node.data = convertSymbols(node.data, style.symbolFont);
    const { namedFont } = style;
    // Only the named font defines what a character for private use looks like.
    if (namedFont && /\p{Co}/u.test(node.data)) frameElement(parent, namedFont.cssText);
    if (namedFont?.isUnicode === false && !style.symbolFont) frameElement(namedFont.element, namedFont.cssText);
    if (style.isStruck) node.parentNode?.insertBefore(ownerDocument.createElement("s"), node).append(node);
  }
  if (!/^(?:pre|break-spaces)/.test(style.whiteSpace) || parent.closest("pre")) return;
  if (parent.matches("table, thead, tbody, tfoot, tr, ul, ol, dl") && !node.data.trim()) return;
  const keepsSpaces = !/^pre(?:-line|serve-breaks)$/.test(style.whiteSpace);
  if (keepsSpaces && COLUMN_GAP_PATTERN.test(node.data)) {
    if (parent.firstChild === node && !node.nextSibling && !parent.matches(INLINE_SELECTOR)) {
      const block = parent.appendChild(ownerDocument.createElement("pre"));
      block.toggleAttribute("data-wraps");
      block.append(node);
      return;
    }
    frameElement(parent, "white-space");
  }
  const nodes = node.data.split("\n").flatMap((line) => [ownerDocument.createElement("br"), new Text(line)]);
  for (const lineNode of nodes) textStyles.set(lineNode, style);
  node.replaceWith(...nodes.slice(1));
}
