// The closed allow-list of CSS. A declaration is converted by converted-styles.ts, or is neutral: applied-styles.ts
// applies it, or it has no effect on a meaning. Any other is unsupported, and gets its element a frame. The browser's parser has expanded shorthands to longhands.

import { INLINE_SELECTOR } from "./inline-text.js";

const UNIT_PIXELS: Record<string, number> = { px: 1, pt: 4 / 3, pc: 16, in: 96, cm: 37.8, mm: 3.78, rem: 16 };
const FONT_SIZE_KEYWORD_PIXELS: Record<string, number> = {
  ...{ "xx-small": 9, "x-small": 10, small: 13 },
  ...{ large: 18, "x-large": 24, "xx-large": 32, "xxx-large": 48 },
};
/** Text below this size cannot be read. */
export const MIN_FONT_SIZE_PX = 6;
/** A larger offset can put text under another column's heading, or outside the screen. */
const MAX_INDENT_PX = 240;
const MAX_GAP_PX = 24;

/** No value of these changes a meaning. Those of flex and grid layouts have an effect only if `display` has one. */
const NEUTRAL_PROPERTY_PATTERN = new RegExp(
  `^(?:-(?:webkit|moz)-)?(?:${[
    "--.*|(?:align|justify|flex|grid|transition|scroll|break|page-break|overscroll)-.*|order|(?:row|column)-gap",
    "background-(?:attachment|origin|position.*|repeat.*|size)|border-(?:collapse|.*(?:color|radius|spacing|width))",
    "border-image-(?:outset|repeat|slice)|box-sizing|caption-side|caret-color|clear|color-scheme|cursor|empty-cells",
    "font-(?:kerning|optical-sizing|(?:osx-font-)?smoothing|stretch|variant-(?:caps|ligatures))|osx-font-smoothing",
    "(?:min-|max-)?height|aspect-ratio|hyphens|line-(?:break|height)|list-style-position|object-fit|orphans|overflow-wrap",
    "page|pointer-events|print-color-adjust|tab-size|table-layout|tap-highlight-color|user-select|widows|word-break",
    "text-(?:align.*|autospace|justify|rendering|size-adjust|underline-.*|wrap.*|decoration-(?:skip-ink|style|thickness))",
    "outline-(?:color|offset|width)|z-index",
  ].join("|")})$`,
);
/** These values of other properties have no effect on a meaning. */
const NEUTRAL_VALUE_PATTERNS: Record<string, RegExp> = {
  "-webkit-text-stroke-width": /^0px$/,
  "background-clip": /-box$/,
  "box-shadow": /^(?!.*(?:inset|var))/,
  "counter-increment": /^(?!.*(?:list-item|var))/,
  "counter-reset": /^(?!.*(?:list-item|var))/,
  "font-variant-numeric": /^(?:[a-z]+-nums ?)+$/,
  opacity: /^(?:1|0\.[5-9]\d*)$/,
  position: /^(?:static|relative|sticky)$/,
  "text-decoration-color": /^(?!transparent|rgba|var)/,
  // The stored case is shown, because `µg` in capitals looks like `MG`.
  "text-transform": /^(?:capitalize|(?:upper|lower)case)$/,
  "unicode-bidi": /^(?:embed|isolate|plaintext)$/,
};
/** The page's element gets these values. */
export const COPIED_VALUE_PATTERNS: Record<string, RegExp> = {
  "font-style": /^[a-z]+$/,
  "font-weight": /^\w+$/,
  "list-style-type": /^[-a-z]+$/,
  "text-decoration-line": /^(?:(?:none|underline|overline|line-through|initial) ?)+$/,
};
/** converted-styles.ts converts these values, and itself checks those that depend on an ancestor. */
const CONVERTED_VALUE_PATTERNS: Record<string, RegExp> = {
  ...COPIED_VALUE_PATTERNS,
  "background-color": /./,
  color: /./,
  direction: /^(?:ltr|rtl|inherit)$/,
  "font-family": /^[^(]+$/,
  "font-size": /./,
  "font-variant-position": /^(?:normal|sub|super|initial|inherit)$/,
  opacity: /^0$/,
  visibility: /^[a-z]+$/,
  "white-space": /^[-a-z]+$/,
  "white-space-collapse": /^(?:collapse|preserve|preserve-breaks|break-spaces|initial|inherit)$/,
};
const DEFAULT_VALUE_PATTERN = /^(?:auto|inherit|initial|none|normal|unset)$/;
const DEFAULT_DISPLAYS = {
  table: "table",
  tr: "table-row",
  "td, th": "table-cell",
  thead: "table-header-group",
  tbody: "table-row-group",
  tfoot: "table-footer-group",
  caption: "table-caption",
  "li, summary": "list-item",
  col: "table-column",
  colgroup: "table-column-group",
};

/** Returns `NaN` unless `length` is a number with a unit. `percentBase` is the size of 100%. */
export function convertToPixels(length: string, fontSize = 16, percentBase = 600): number {
  const [, number, unit = ""] = /^(-?[\d.]+)([a-z%]+)$/.exec(length) ?? [];
  const relativeUnits: Record<string, number> = { em: fontSize, ex: fontSize / 2, ch: fontSize / 2 };
  return Number(number) * (unit === "%" ? percentBase / 100 : (UNIT_PIXELS[unit] ?? relativeUnits[unit] ?? Number.NaN));
}

/** Returns a lower bound for `clamp`, and `NaN` for any other function. */
export function computeFontSize(value: string, parentSize: number): number {
  if (/^(?:|inherit|unset)$/.test(value)) return parentSize;
  if (value === "smaller" || value === "larger") return value === "smaller" ? parentSize / 1.2 : parentSize * 1.2;
  if (/^[-a-z]+$/.test(value)) return FONT_SIZE_KEYWORD_PIXELS[value] ?? 16;
  return convertToPixels(/^clamp\(([^,]*),/.exec(value)?.[1] ?? value, parentSize, parentSize);
}

/** Returns whether dropping the declaration `name` changes no meaning of `element`, whose whole style is `style`. */
export function isNeutral(name: string, value: string, element: Element, style: CSSStyleDeclaration): boolean {
  if (NEUTRAL_PROPERTY_PATTERN.test(name)) return true;
  if (NEUTRAL_VALUE_PATTERNS[name]?.test(value)) return true;
  const isInline = element.matches(INLINE_SELECTOR);
  const pixels = convertToPixels(value);
  if (name === "display") return isDefaultDisplay(value, element);
  if (name === "font-size") return computeFontSize(value, 16) >= MIN_FONT_SIZE_PX;
  if (name === "all" || (name in CONVERTED_VALUE_PATTERNS && name !== "opacity")) return false;
  if (/^overflow-[xy]$/.test(name)) return value === "visible" || !canClipText(element, style);
  if (DEFAULT_VALUE_PATTERN.test(value)) return true;
  if (name === "vertical-align") return !isInline || value === "baseline" || value === "middle";
  if (name === "float") return !element.textContent?.trim() || element.matches("figure");
  if (/^(?:top|right|bottom|left)$/.test(name)) return pixels === 0 || element.matches("sub, sup");
  if (/^(?:min-|max-)?width$/.test(name)) {
    // Google Docs gives a list's marker a least width, which box-gaps.ts keeps as a gap.
    const isNarrowMarker = name === "min-width" && pixels <= MAX_GAP_PX && element.matches("li > :first-child");
    return !isInline || isNarrowMarker || /^(?:inline)?$/.test(style.display);
  }
  if (/^(?:letter|word)-spacing$/.test(name)) return Math.abs(pixels) <= 3;
  if (name === "text-indent") return Math.abs(pixels) <= MAX_INDENT_PX / 2;
  if (/^(?:margin|padding)-(?:top|bottom|block)/.test(name)) return !(pixels < -MAX_GAP_PX);
  if (/^(?:margin|padding)-/.test(name)) {
    return (
      element.matches("html, body") || (pixels >= -MAX_GAP_PX && pixels <= (isInline ? MAX_GAP_PX : MAX_INDENT_PX))
    );
  }
  return false;
}

/** Returns whether converted-styles.ts or html.ts gives the declaration `name` its effect on `element`. */
export function isConverted(name: string, value: string, element: Element): boolean {
  if (name === "display") return value === "none";
  if (name === "vertical-align")
    return /^su(?:b|per)$/.test(value) && !element.matches(value === "sub" ? "sup" : "sub");
  if (name === "text-decoration-line" && element.matches("s, del, strike")) return value.includes("line-through");
  if (/^border-(?:top|right|bottom|left)-style$/.test(name)) return /^[a-z]+$/.test(value);
  return CONVERTED_VALUE_PATTERNS[name]?.test(value) ?? false;
}

function isDefaultDisplay(value: string, element: Element): boolean {
  if (element.matches("img")) return value !== "none";
  if (element.matches(INLINE_SELECTOR)) return value === "inline" || value === "inline-block";
  const tableDisplay = Object.entries(DEFAULT_DISPLAYS).find(([selector]) => element.matches(selector))?.[1];
  if (tableDisplay) return value === tableDisplay || (value === "block" && element.matches("table, summary"));
  const itemCount = [...element.childNodes].filter(
    (node) => node instanceof Element || node.textContent?.trim(),
  ).length;
  return /^(?:block|flow-root)$/.test(value) || (itemCount <= 1 && /^(?:flex|grid|table)$/.test(value));
}

/** Returns whether the box of `element` may be too small for its text. */
function canClipText(element: Element, style: CSSStyleDeclaration): boolean {
  const isLimited = (size: string): boolean => size !== "" && !DEFAULT_VALUE_PATTERN.test(size);
  const isNarrow = (size: string): boolean => isLimited(size) && !(convertToPixels(size) >= MAX_INDENT_PX);
  if (element.matches("td, th") || !element.textContent?.trim()) return false;
  const { height, maxHeight, aspectRatio, width, maxWidth, lineHeight } = style;
  return (
    [height, maxHeight, aspectRatio].some(isLimited) ||
    [width, maxWidth].some(isNarrow) ||
    /^0(?!\.[5-9])/.test(lineHeight)
  );
}
