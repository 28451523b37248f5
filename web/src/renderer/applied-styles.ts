// The closed list of declarations that the browser applies to a record's elements. It has no URL, named font or
// `text-transform`. Absolute lengths become multiples of `--px`, so that a block can shrink as a whole, and horizontal
// offsets become multiples of `--indent-px`, so that the deepest indentation of a record fits a phone.

import { COPIED_VALUE_PATTERNS, computeFontSize, convertToPixels } from "./allowed-styles.js";
import { formatColor, parseColor } from "./colors.js";
import { INLINE_SELECTOR } from "./inline-text.js";
import { listFontNames } from "./style-rules.js";
import { selectGenericFamily } from "./text-fonts.js";

/** The width of the body in a window of 800 px, in which the page assumes that the author saw the record. */
const DESKTOP_WIDTH_PX = 784;
/** A number in a larger font could be wider than a phone. */
const MAX_FONT_SIZE_PX = 40;
const MAX_BORDER_WIDTH_PX = 16;
const MAX_LENGTH_PX = 2000;
/** Lines with a smaller ratio of `line-height` to `font-size` would cover each other. */
const MIN_LINE_HEIGHT_RATIO = 0.8;
/** A list item with less indentation has no space for a marker outside it. */
const MIN_MARKER_WIDTH_PX = 20;
const DEFAULT_INDENT_PX = 40;
const DEFAULT_FONT_SIZES: Record<string, string> = {
  ...{ h1: "2em", h2: "1.5em", h3: "1.17em", h5: "0.83em", h6: "0.67em" },
  ...{ small: "smaller", sub: "smaller", sup: "smaller" },
};
const SIDES = ["top", "right", "bottom", "left"];
const KEYWORD_PROPERTIES = [
  ...["border-collapse", "caption-side", "empty-cells", "list-style-position", "table-layout", "text-align"],
  "text-decoration-style",
];
const VERTICAL_OFFSET_PATTERN = /^(?:margin|padding)-(?:top|bottom|block-start|block-end)$/;
const HORIZONTAL_OFFSET_PATTERN = /^(margin|padding)-(left|right|inline-start|inline-end)$/;
const TABLE_PART_SELECTOR = "thead, tbody, tfoot, tr, td, th";

type Side = "left" | "right";

/** The geometry of an element in the browser's own drawing of the record, in pixels. */
export interface Box {
  fontSize: number;
  /** The distances of the content from the edges of the body, or of the nearest cell. */
  offsets: Record<Side, number>;
  /** The further indentation of a block's first line. */
  textIndent: number;
  textAlign: string;
  /** The width of the content. A table or a cell does not reduce it. */
  width: number;
}

export const INITIAL_BOX: Box = {
  fontSize: 16,
  offsets: { left: 0, right: 0 },
  textIndent: 0,
  textAlign: "",
  width: DESKTOP_WIDTH_PX,
};

export function formatLength(pixels: number, unit = "--px"): string {
  return `calc(${Math.min(pixels, MAX_LENGTH_PX).toFixed(3)}*var(${unit}))`;
}

/** Adds a declaration to the `data-style` attribute, which html.ts applies. */
export function addDeclaration(element: HTMLElement, name: string, value: string): void {
  element.dataset.style = `${element.dataset.style ?? ""}${name}:${value};`;
}

/** Gives `element` the listed declarations of `declaration`, other than its two main colours, and returns its box. */
export function applyDeclarations(element: HTMLElement, declaration: CSSStyleDeclaration, parent: Box): Box {
  const box = {
    ...parent,
    fontSize: computeFontSize(declaration.fontSize || (DEFAULT_FONT_SIZES[element.localName] ?? ""), parent.fontSize),
  };
  const isInline = element.matches(INLINE_SELECTOR);
  if (!isInline && !element.matches("img")) applyHorizontalLayout(element, declaration, box, parent);
  if (declaration.length === 0) return box;
  applyTextStyles(element, declaration, box);
  if (element.matches("html, body")) return box;
  applyBorders(element, declaration, box);
  if (!isInline && !element.matches("img")) applyVerticalLayout(element, declaration, box);
  return box;
}

function applyTextStyles(element: HTMLElement, declaration: CSSStyleDeclaration, { fontSize }: Box): void {
  for (const [name, pattern] of Object.entries(COPIED_VALUE_PATTERNS)) {
    // Struck text gets an `s` element, and a link keeps the page's underline.
    const value = declaration.getPropertyValue(name).replace("line-through", "").trim();
    const isOwnLine = name === "text-decoration-line" && element.matches("a[href], s, del, strike");
    if (pattern.test(value) && !isOwnLine) addDeclaration(element, name, value);
  }
  for (const name of KEYWORD_PROPERTIES) {
    const value = declaration.getPropertyValue(name);
    if (/^[-a-z]+$/.test(value)) addDeclaration(element, name, value);
  }
  if (declaration.fontSize && fontSize >= 0) {
    addDeclaration(element, "font-size", formatLength(Math.min(fontSize, MAX_FONT_SIZE_PX)));
  }
  const family = selectGenericFamily(listFontNames(declaration));
  if (family) addDeclaration(element, "font-family", family);
  for (const name of ["letter-spacing", "word-spacing"]) {
    const value = declaration.getPropertyValue(name);
    const pixels = value === "normal" ? 0 : convertToPixels(value, fontSize);
    // Other values could join words, or divide a number.
    if (pixels >= -1 && pixels <= 3) addDeclaration(element, name, formatLength(pixels));
  }
  const { lineHeight, opacity } = declaration;
  const linePixels = convertToPixels(lineHeight, fontSize, fontSize);
  const ratio = Number(lineHeight);
  if (lineHeight === "normal" || ratio >= MIN_LINE_HEIGHT_RATIO) addDeclaration(element, "line-height", lineHeight);
  else if (linePixels >= MIN_LINE_HEIGHT_RATIO * fontSize) {
    addDeclaration(element, "line-height", formatLength(linePixels));
  }
  if (/^0\.[5-9]\d*$/.test(opacity)) addDeclaration(element, "opacity", opacity);
}

function applyBorders(element: HTMLElement, declaration: CSSStyleDeclaration, { fontSize }: Box): void {
  for (const side of SIDES) {
    const [style = "", width = "", color = ""] = ["style", "width", "color"].map((name) =>
      declaration.getPropertyValue(`border-${side}-${name}`),
    );
    const pixels = convertToPixels(width, fontSize);
    const appliedStyle = pixels === 0 || style === "initial" ? "none" : style;
    if (/^[a-z]+$/.test(appliedStyle)) addDeclaration(element, `border-${side}-style`, appliedStyle);
    if (appliedStyle === "none") continue;
    if (pixels > 0) addDeclaration(element, `border-${side}-width`, `${Math.min(pixels, MAX_BORDER_WIDTH_PX)}px`);
    else if (style || width) addDeclaration(element, `border-${side}-width`, /^[a-z]+$/.test(width) ? width : "medium");
    const parsedColor = color === "currentcolor" ? undefined : parseColor(color);
    if (parsedColor) addDeclaration(element, `border-${side}-color`, formatColor(parsedColor));
    else if (style) addDeclaration(element, `border-${side}-color`, "currentcolor");
  }
}

/** Returns the value of a margin or a padding. renderer.css sets `--min-padding` where a table has lost its widths. */
function formatOffset(element: Element, pixels: number, unit?: string): string {
  const length = formatLength(pixels, unit);
  return element.matches("td, th") ? `max(var(--min-padding),${length})` : length;
}

function applyVerticalLayout(element: HTMLElement, declaration: CSSStyleDeclaration, box: Box): void {
  for (const name of declaration) {
    if (!VERTICAL_OFFSET_PATTERN.test(name)) continue;
    const value = declaration.getPropertyValue(name);
    // A negative margin would make text that wraps on a phone cover other text.
    const pixels = value === "auto" ? 0 : Math.max(0, convertToPixels(value, box.fontSize, box.width));
    if (pixels >= 0) addDeclaration(element, name, formatOffset(element, pixels));
  }
  const isTablePart = element.matches(TABLE_PART_SELECTOR);
  const heights = [declaration.height, declaration.minHeight].map((value) => convertToPixels(value, box.fontSize, 0));
  const height = Math.max(...heights.map((pixels) => pixels || 0));
  // Text that wraps on a phone needs more than the declared height. That of a table part is a minimum already.
  if (height > 0) addDeclaration(element, isTablePart ? "height" : "min-height", formatLength(height));
  const { verticalAlign } = declaration;
  if (isTablePart && /^[-a-z]+$/.test(verticalAlign)) addDeclaration(element, "vertical-align", verticalAlign);
}

/** Also completes `box`. No offset may move text past the edge of the body or of its cell, where a number would be cut. */
function applyHorizontalLayout(element: HTMLElement, declaration: CSSStyleDeclaration, box: Box, parent: Box): void {
  const isRightToLeft = element.closest<HTMLElement>("[dir]")?.dir === "rtl";
  const [start, end]: [Side, Side] = isRightToLeft ? ["right", "left"] : ["left", "right"];
  const isCell = element.matches("td, th");
  const parentOffsets = isCell ? INITIAL_BOX.offsets : parent.offsets;
  const lengths = { margin: { left: 0, right: 0 }, padding: { left: 0, right: 0 } };
  if (element.matches("ul, ol, dir, menu")) lengths.padding[start] = DEFAULT_INDENT_PX;
  if (element.matches("dd, blockquote, figure")) lengths.margin[start] = DEFAULT_INDENT_PX;
  for (const name of element.matches("html, body, thead, tbody, tfoot, tr") ? [] : declaration) {
    const [, kind, declaredSide] = HORIZONTAL_OFFSET_PATTERN.exec(name) ?? [];
    const value = kind ? declaration.getPropertyValue(name) : "";
    const pixels = /^(?:auto|initial|unset)$/.test(value) ? 0 : convertToPixels(value, box.fontSize, parent.width);
    if (Number.isNaN(pixels) || (isCell && kind === "margin")) continue;
    const side = declaredSide === "inline-start" ? start : declaredSide === "inline-end" ? end : (declaredSide as Side);
    const length = Math.min(Math.max(pixels, -parentOffsets[side]), DESKTOP_WIDTH_PX);
    lengths[kind as keyof typeof lengths][side] = length;
    addDeclaration(element, name, formatOffset(element, length, "--indent-px"));
  }
  const [left, right] = [lengths.margin.left + lengths.padding.left, lengths.margin.right + lengths.padding.right];
  box.offsets = { left: parentOffsets.left + left, right: parentOffsets.right + right };
  if (element.matches("table")) [box.textIndent, box.textAlign] = [0, ""];
  const textIndent = convertToPixels(declaration.textIndent, box.fontSize, parent.width);
  box.textIndent = Math.max(Number.isNaN(textIndent) ? box.textIndent : textIndent, -box.offsets[start]);
  if (declaration.textIndent || (box.textIndent !== parent.textIndent && !element.matches("table"))) {
    addDeclaration(element, "text-indent", formatLength(box.textIndent, "--indent-px"));
  }
  box.textAlign = declaration.textAlign || element.getAttribute("align")?.toLowerCase() || box.textAlign;
  if (element.matches("li") && box.offsets[start] < MIN_MARKER_WIDTH_PX) {
    addDeclaration(element, "list-style-position", "inside");
  }
  applyWidth(element, declaration, box, parent.width - left - right);
}

/** The width has an effect only in a table that paired-lines.ts draws as on a desktop. */
function applyWidth(element: HTMLElement, declaration: CSSStyleDeclaration, box: Box, availableWidth: number): void {
  const [width = Number.NaN, maxWidth = Number.NaN] = [declaration.width, declaration.maxWidth].map((value) =>
    convertToPixels(value, box.fontSize, availableWidth),
  );
  const isTable = element.matches("table");
  const isInTable = !!element.parentElement?.closest("table");
  box.width = isInTable ? availableWidth : Math.min(width || availableWidth, maxWidth || Infinity);
  if (isTable && !isInTable) addDeclaration(element, "--desktop-width", formatLength(box.width));
  if (!(width > 0 && (isTable || isInTable))) return;
  const isRelative = isInTable && /^[\d.]+(?:%|ch|ex)$/.test(declaration.width);
  addDeclaration(element, "--width", isRelative ? declaration.width : formatLength(isInTable ? width : box.width));
  element.dataset.width = "";
}
