// Gives the styles of allowed-styles.ts their effect, and frames each element that has any other. The `data-unstyled`
// attribute names the cause of a frame, and `data-style` has the declarations that html.ts applies.

import {
  COPIED_VALUE_PATTERNS,
  computeFontSize,
  convertToPixels,
  isConverted,
  isNeutral,
  MIN_FONT_SIZE_PX,
} from "./allowed-styles.js";
import {
  areSimilar,
  BLACK,
  blendColors,
  type Color,
  formatTextColor,
  formatTint,
  parseColor,
  WHITE,
} from "./colors.js";
import { INLINE_SELECTOR } from "./inline-text.js";
import { createNotice } from "./sanitizer.js";
import { listFontNames } from "./style-rules.js";
import type { ElementStyle, ElementStyles } from "./styles.js";
import { convertSymbols, SYMBOL_FONT_PATTERN } from "./symbol-fonts.js";

/** White space that may put text in a column. Two spaces after a sentence do not. */
const COLUMN_GAP_PATTERN = /\t|(?:^|[^.!?]) {2}/;
/** The page draws its own borders and margins for these. */
const OWN_BOX_SELECTOR = "html, body, table, thead, tbody, tfoot, tr, ul, ol, blockquote, hr, img";
/** The defaults that Google Docs declares for a run of text. */
const DEFAULT_DECLARATION_PATTERN =
  /(?:font-style: normal|font-weight: 400|text-decoration: none|vertical-align: baseline);/g;
/** A smaller margin or padding is not an indentation. */
const MIN_INDENT_PX = 12;

/** What an element inherits in the record's own drawing. */
interface InheritedStyle {
  /** Empty for a font that draws the stored characters. */
  symbolFont: string;
  /** The nearest element that names a font, its declaration, and whether each font in it draws the stored characters. */
  namedFont?: { element: HTMLElement; cssText: string; isUnicode: boolean };
  isStruck: boolean;
  /** A value of `white-space` or `white-space-collapse`. */
  whiteSpace: string;
  fontSize: number;
  /** The total indentation in pixels at the start of a line, of which the page keeps half. */
  indent: number;
  /** The further indentation in pixels of a block's first line, which the page drops. */
  textIndent: number;
  color: Color;
  background: Color;
}

const INITIAL_STYLE: InheritedStyle = {
  symbolFont: "",
  isStruck: false,
  whiteSpace: "",
  fontSize: 16,
  indent: 0,
  textIndent: 0,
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

/** `element` must be sanitized, and its hidden descendants replaced. */
export function convertStyles(element: HTMLElement, styles: ElementStyles, parentStyle = INITIAL_STYLE): void {
  const style = styles.get(element);
  if (style?.isOmitted) return;
  const inherited = style ? inheritStyle(element, style, parentStyle) : parentStyle;
  if (style) {
    checkDeclarations(element, style);
    copyDeclarations(element, style.declaration, inherited, parentStyle);
    if (!element.dataset.unstyled) removeRedundantDeclarations(style.declaration, inherited, parentStyle);
  }
  // A font whose characters are converted is no longer a dropped style.
  if (inherited.symbolFont) style?.declaration.removeProperty("font-family");
  for (const node of [...element.childNodes]) {
    if (node instanceof HTMLElement) convertStyles(node, styles, inherited);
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
  if (element.dataset.unstyled && !element.matches("img, hr, br, .omitted") && isEmpty()) {
    element.append(createNotice(element.ownerDocument));
  }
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
  element.dataset.unstyled ??= cause;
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

function inheritStyle(element: HTMLElement, style: ElementStyle, parent: InheritedStyle): InheritedStyle {
  const { declaration, hasUnknownFont } = style;
  const getValue = (name: string): string => declaration.getPropertyValue(name).replace(/^(?:inherit|unset)$/, "");
  const readColor = (name: string, initialColor?: Color): Color | undefined => {
    const value = getValue(name);
    if (value === "initial") return initialColor;
    const color = value === "currentcolor" ? inherited.color : value ? parseColor(value) : undefined;
    if (value && !color) frameElement(element, `${name}: ${value}`);
    return color;
  };
  const inherited = { ...parent, fontSize: computeFontSize(declaration.fontSize, parent.fontSize) };
  if (getValue("font-family")) {
    const [firstName = ""] = listFontNames(declaration);
    inherited.symbolFont = SYMBOL_FONT_PATTERN.test(firstName) ? firstName : "";
    inherited.namedFont = { element, cssText: `font-family: ${declaration.fontFamily}`, isUnicode: !hasUnknownFont };
  }
  if (getValue("text-indent")) inherited.textIndent = convertToPixels(getValue("text-indent")) || 0;
  inherited.isStruck ||= declaration.textDecorationLine.includes("line-through") && !element.matches("s, del");
  inherited.whiteSpace = getValue("white-space-collapse") || getValue("white-space") || parent.whiteSpace;
  inherited.color = readColor("color", BLACK) ?? parent.color;
  inherited.background = blendColors(readColor("background-color") ?? parent.background, parent.background);
  return inherited;
}

/** Keeps what a guide can refer to, or show a structure with: emphasis, colours, list markers, borders and indentation. */
function copyDeclarations(
  element: HTMLElement,
  declaration: CSSStyleDeclaration,
  inherited: InheritedStyle,
  parent: InheritedStyle,
): void {
  const isInline = element.matches(INLINE_SELECTOR);
  if (/^(?:ltr|rtl)$/.test(declaration.direction) && (!isInline || /embed|isolate/.test(declaration.unicodeBidi))) {
    element.dir = declaration.direction;
  }
  let cssText = "";
  for (const [name, pattern] of Object.entries(COPIED_VALUE_PATTERNS)) {
    // Struck text gets an `s` element, and a link keeps the page's underline.
    const value = declaration.getPropertyValue(name).replace("line-through", "");
    const isOwnLine = name === "text-decoration-line" && element.matches("a, s, del, strike");
    if (pattern.test(value.trim()) && !isOwnLine) cssText += `${name}:${value};`;
  }
  if (!areSimilar(inherited.color, parent.color, 1) && !element.closest("a")) {
    if (!CSS.supports("color", "color-mix(in srgb, red, red)")) frameElement(element, "color");
    cssText += `color:${formatTextColor(inherited.color)};`;
  }
  if (!areSimilar(inherited.background, parent.background, 1)) {
    const isShape = !element.matches("td, th, :not(:empty)") && /width|height|padding/.test(declaration.cssText);
    if (isShape) frameElement(element, "background-color");
    cssText += `background-image:${formatTint(inherited.background)};`;
  }
  for (const side of element.matches(OWN_BOX_SELECTOR) ? [] : ["top", "right", "bottom", "left"]) {
    const getValue = (name: string): string => declaration.getPropertyValue(name.replace("*", side));
    const hasBorder =
      !/^(?:|none|hidden|initial|unset)$/.test(getValue("border-*-style")) && getValue("border-*-width") !== "0px";
    if (hasBorder && !element.matches("td, th")) cssText += `border-${side}:1px solid;padding-${side}:0.25em;`;
    const logicalSide = { left: "inline-start", right: "inline-end" }[side];
    if (isInline || !logicalSide) continue;
    for (const name of [side, logicalSide]) {
      const lengths = [`margin-${name}`, `padding-${name}`].map((property) => convertToPixels(getValue(property)) || 0);
      const indent = lengths.reduce((total, length) => total + length);
      // Half of the indentation fits a phone. The constant leaves space for a list marker, or a cell's padding.
      const [property, offset] = element.matches("td, th")
        ? ["padding", 8]
        : ["margin", element.matches("li") ? 24 : 0];
      if (indent < MIN_INDENT_PX) continue;
      cssText += `${property}-${name}:${indent / 2 + offset}px;`;
      const startSide = element.closest<HTMLElement>("[dir]")?.dir === "rtl" ? "right" : "left";
      if (name === startSide || name === "inline-start") inherited.indent += indent;
    }
  }
  if (cssText) element.dataset.style = cssText;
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
    if ((isFaint || !(style.fontSize >= MIN_FONT_SIZE_PX)) && !parent.closest("[data-unstyled]")) {
      frameElement(parent, isFaint ? "color" : "font-size");
    }
    if (style.symbolFont) node.data = convertSymbols(node.data, style.symbolFont);
    const { namedFont } = style;
    // Only the named font defines what a character for private use looks like.
    if (namedFont && /\p{Co}/u.test(node.data)) frameElement(parent, namedFont.cssText);
    if (namedFont?.isUnicode === false && !style.symbolFont) frameElement(namedFont.element, namedFont.cssText);
    if (style.isStruck) parent.insertBefore(ownerDocument.createElement("s"), node).append(node);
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
