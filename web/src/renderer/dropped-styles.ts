// Keeps a dropped style from changing a value. Where a style that has no structural equivalent changes inside a number or
// its unit, the reader sees U+FFFD.

import { addDeclaration } from "./applied-styles.js";
import { separateBoxes } from "./box-gaps.js";
import { REPLACEMENT_CHARACTER } from "./characters.js";
import { convertStyles } from "./converted-styles.js";
import type { TextRange } from "./grammar.js";
import { applyEdits, INLINE_SELECTOR, readInlineText } from "./inline-text.js";
import type { ElementStyles } from "./styles.js";

/** These properties can set an element apart even from a neighbour with the same style. */
const BOX_PROPERTY_PATTERN = /^(?:display|float|position|margin|padding|border|(?:min-)?width)/;
/** A digit and what separates it from the next one of its number or range. */
const DIGIT_PAIR_PATTERN = /\p{N}(?:[^\s\p{L}\p{N}\ufffc]{0,3}(?=\p{N})|[^\S\n](?=\p{N}{3}(?!\p{N})))/gu;
/** Captures a digit, and the letters of the unit after it. */
const UNIT_PATTERN = /(\p{N}[^\S\n]*)([\p{LC}/]{2,})/gu;

/** `body` must be sanitized. */
export function replaceStyles(body: HTMLElement, styles: ElementStyles): void {
  const maxIndent = convertStyles(body.parentElement ?? body, styles);
  addDeclaration(body, "--max-indent", String(Math.max(1, maxIndent)));
  for (const block of [body, ...body.querySelectorAll(`:not(${INLINE_SELECTOR})`)]) {
    markStyleChanges(block, styles);
    separateBoxes(block, styles);
  }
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
