// Keeps a dropped style from changing a value. A style with a structural equivalent becomes that element. Where any other
// style changes inside a number or its unit, the reader sees U+FFFD.

import { REPLACEMENT_CHARACTER } from "./characters.js";
import type { TextRange } from "./grammar.js";
import { applyEdits, INLINE_SELECTOR, readInlineText } from "./inline-text.js";
import type { ElementStyle } from "./styles.js";

export type ElementStyles = WeakMap<Element, ElementStyle>;

/** These fonts draw another character than the stored one. */
const SYMBOL_FONT_PATTERN = /^["']?(symbol(?: ?mt)?|w[ie](?:ng|b)dings[ \d]*|zapf ?dingbats|mt extra)["']?(?:,|$)/i;
/** The stored characters of the Symbol font, and what it draws for each. */
const SYMBOL_CODES = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz£³´·¸¹»®¬¯";
const SYMBOL_GLYPHS = "ΑΒΧΔΕΦΓΗΙϑΚΛΜΝΟΠΘΡΣΤΥςΩΞΨΖαβχδεφγηιϕκλμνοπθρστυϖωξψζ≤≥×•÷≠≈→←↓";
const UNCHANGED_SYMBOL_PATTERN = /[\s!#%&(-?[\]_{|}°±]/;
/** These properties can set an element apart even from a neighbour with the same style. */
const BOX_PROPERTY_PATTERN = /^(?:display|float|position|margin|padding|border|(?:min-)?width)/;
/** A digit and what separates it from the next one of its number or range. */
const DIGIT_PAIR_PATTERN = /\p{N}(?:[^\s\p{L}\p{N}\ufffc]{0,3}(?=\p{N})|[^\S\n](?=\p{N}{3}(?!\p{N})))/gu;
/** Captures a digit, and the letters of the unit after it. */
const UNIT_PATTERN = /(\p{N}[^\S\n]*)([\p{LC}/]{2,})/gu;

/** Returns whether a style hides its element. */
export function isHiddenByStyle({ declaration }: ElementStyle): boolean {
  const isTransparent = declaration.opacity === "0";
  return declaration.display === "none" || /hidden|collapse/.test(declaration.visibility) || isTransparent;
}

/** `body` must be sanitized. */
export function replaceStyles(body: HTMLElement, styles: ElementStyles): void {
  convertStyles(body, styles, "", false);
  for (const block of [body, ...body.querySelectorAll(`:not(${INLINE_SELECTOR})`)]) markStyleChanges(block, styles);
}

/** `font` and `isStruck` are inherited. */
function convertStyles(element: Element, styles: ElementStyles, font: string, isStruck: boolean): void {
  const { fontFamily, textDecorationLine, verticalAlign, fontVariantPosition } = styles.get(element)?.declaration ?? {};
  if (fontFamily && fontFamily !== "inherit") font = SYMBOL_FONT_PATTERN.exec(fontFamily)?.[1] ?? "";
  // A font whose characters are converted is no longer a dropped style.
  if (font) styles.get(element)?.declaration.removeProperty("font-family");
  if (textDecorationLine?.includes("line-through") && !element.matches("s, del")) isStruck = true;
  for (const node of [...element.childNodes]) {
    if (node instanceof Element) convertStyles(node, styles, font, isStruck);
    else if (node instanceof Text && node.data.trim()) {
      if (font) node.data = node.data.replace(/[!-\u00ff\uf020-\uf0ff]/g, (code) => convertSymbol(code, font));
      if (isStruck) element.insertBefore(element.ownerDocument.createElement("s"), node).append(node);
    }
  }
  const position = [verticalAlign, fontVariantPosition].find((value) => value === "super" || value === "sub");
  if (position && element.matches(`${INLINE_SELECTOR}:not(sub, sup)`)) {
    const wrapper = element.ownerDocument.createElement(position.slice(0, 3));
    wrapper.append(...element.childNodes);
    element.append(wrapper);
  }
}

/** Word stores a symbol either as its code, or as that code plus 0xF000. */
function convertSymbol(storedCode: string, font: string): string {
  const code = String.fromCharCode(storedCode.charCodeAt(0) & 0xff);
  if (/\s/.test(code)) return code;
  if (!/^symbol/i.test(font)) return REPLACEMENT_CHARACTER;
  return SYMBOL_GLYPHS[SYMBOL_CODES.indexOf(code)] ?? UNCHANGED_SYMBOL_PATTERN.exec(code)?.[0] ?? REPLACEMENT_CHARACTER;
}

function markStyleChanges(block: Element, styles: ElementStyles): void {
  const inlineText = readInlineText(block);
  const { text, elements } = inlineText;
  if (!elements.some(({ element }) => styles.has(element))) return;
  // Each character has one id for its dropped styles, and one for the drawn elements that set it apart.
  const [droppedStyles, drawnTags] = [new Uint32Array(text.length), new Uint32Array(text.length)];
  const chainIds = new Map<string, number>();
  // Each element precedes those in it, so its characters still have the one id of its ancestors.
  const extendChain = (ids: Uint32Array, { start, end }: TextRange, description: string | undefined): void => {
    if (!description) return;
    const chain = `${ids[start]} ${description}`;
    if (!chainIds.has(chain)) chainIds.set(chain, chainIds.size + 1);
    ids.fill(chainIds.get(chain) ?? 0, start, end);
  };
  const boxEdges = new Set<number>();
  for (const { element, start, end } of [...elements].reverse()) {
    const style = styles.get(element);
    const cssText = style?.declaration.cssText;
    extendChain(droppedStyles, { start, end }, style?.isIncomplete ? `${element.className}{${cssText}}` : cssText);
    extendChain(drawnTags, { start, end }, element.matches("del, s, sub, sup") ? element.tagName : "");
    if (style?.isIncomplete || [...(style?.declaration ?? [])].some((name) => BOX_PROPERTY_PATTERN.test(name))) {
      boxEdges.add(start).add(end);
    }
  }
  const offsets: number[] = [];
  const compareCharacters = (first: number, second: number, touches: boolean): void => {
    if (drawnTags[first] !== drawnTags[second]) return;
    if (droppedStyles[first] === droppedStyles[second] && !(touches && boxEdges.has(second))) return;
    let offset = first + 1;
    while (offset < second && droppedStyles[offset] === droppedStyles[first]) offset++;
    offsets.push(offset);
  };
  for (const { 0: pair, index } of text.matchAll(DIGIT_PAIR_PATTERN)) {
    compareCharacters(index, index + pair.length, /^\p{N}$/u.test(pair));
  }
  for (const { 1: number = "", 2: unit = "", index } of text.matchAll(UNIT_PATTERN)) {
    for (const letter of unit.matchAll(/\p{LC}(?=\p{LC})/gu)) {
      const offset = index + number.length + letter.index;
      compareCharacters(offset, offset + letter[0].length, false);
    }
  }
  const edits = offsets.map((start) => ({ start, end: start, replacement: REPLACEMENT_CHARACTER }));
  applyEdits(inlineText, edits);
}
