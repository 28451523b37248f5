// Makes a value whole again if invisible characters, or elements with a direction, split it. The bidirectional algorithm
// would order its parts separately, and draw `1-2` as `-21`.

import { listInvisibleInfixes, REPLACEMENT_CHARACTER } from "./characters.js";
import { renameElement } from "./elements.js";
import { excludeConnectors, listWrittenPieces } from "./grammar.js";
import { applyEdits, type InlineText, readInlineText } from "./inline-text.js";

/** The directional marks and controls, and the spaces of no width. */
const MARK_PATTERN = /[\u061c\u200b\u200e\u200f\u202a-\u202e\u2060-\u2069\ufeff]/g;
const OPENER_PATTERN = /[\u202a\u202b\u202d\u202e\u2066-\u2068]/;
const CLOSER_PATTERN = /[\u202c\u2069]/;

/** A mark, a pair of controls, or an element with a direction. */
interface Divider {
  /** The offsets of the mark, of the controls, or of both ends of the element. */
  offsets: number[];
  element?: HTMLElement;
  /** The direction that it declares, unless it is a single mark. */
  direction?: string | undefined;
}

/** Removes each mark, pair of controls and `dir` attribute of `block` that has an end inside a piece of the grammar. */
export function joinSplitValues(block: HTMLElement): void {
  let inlineText = readInlineText(block);
  const infixes = listInvisibleInfixes(inlineText.text);
  if (infixes.length > 0) {
    const edits = infixes.map((range) => ({ ...range, replacement: REPLACEMENT_CHARACTER }));
    applyEdits(inlineText, edits);
    inlineText = readInlineText(block);
  }
  const dividers = listDividers(inlineText);
  if (dividers.length === 0) return;
  const isInsideValue = createValueTest(inlineText.text, dividers, block.dir);
  const innerDividers = dividers.filter(
    ({ offsets, element }) => offsets.some(isInsideValue) || (element && offsets[0] === offsets[1]),
  );
  const markOffsets = innerDividers.flatMap(({ offsets, element }) => (element ? [] : offsets));
  const edits = markOffsets.map((start) => ({ start, end: start + 1, replacement: "" }));
  applyEdits(inlineText, edits);
  for (const { element } of innerDividers) {
    element?.removeAttribute("dir");
    if (element?.tagName === "BDI") renameElement(element, "span");
  }
}

/** Among elements, and among controls, each divider follows those in it. */
function listDividers({ text, elements }: InlineText): Divider[] {
  const dividers: Divider[] = elements
    .filter(({ element }) => element.matches("bdi, [dir]"))
    .map(({ element, start, end }) => ({ element, offsets: [start, end], direction: element.dir || "auto" }));
  const openerOffsets: number[] = [];
  for (const { 0: mark, index } of text.matchAll(MARK_PATTERN)) {
    const start = CLOSER_PATTERN.test(mark) ? openerOffsets.pop() : undefined;
    if (start !== undefined) dividers.push({ offsets: [start, index], direction: getControlDirection(text[start]) });
    else if (OPENER_PATTERN.test(mark)) openerOffsets.push(index);
    else dividers.push({ offsets: [index] });
  }
  return [...dividers, ...openerOffsets.map((offset) => ({ offsets: [offset] }))];
}

function getControlDirection(opener = ""): string {
  return opener === "\u2068" ? "auto" : "\u202a\u202d\u2066".includes(opener) ? "ltr" : "rtl";
}

/**
 * Returns a test of whether the visible characters on both sides of an offset belong to one value. Beside a space, an
 * author can separate two values with a single mark, or with a change of direction.
 */
function createValueTest(text: string, dividers: Divider[], blockDirection: string): (offset: number) => boolean {
  const visibleText = text.replace(MARK_PATTERN, "");
  const markOffsets = new Set(Array.from(text.matchAll(MARK_PATTERN), ({ index }) => index));
  const visibleOffsets = [0];
  for (let offset = 0, count = 0; offset < text.length; offset++) {
    visibleOffsets.push(markOffsets.has(offset) ? count : ++count);
  }
  const directions = Array<string>(visibleText.length).fill(blockDirection);
  const singleMarkOffsets = new Set<number | undefined>();
  for (const { offsets, direction } of [...dividers].reverse()) {
    const [start, end] = offsets.map((offset) => visibleOffsets[offset]);
    if (direction) directions.fill(direction, start, end);
    else singleMarkOffsets.add(start);
  }
  const isInPiece = new Uint8Array(visibleText.length);
  for (const piece of listWrittenPieces(visibleText)) {
    const { start, end } = excludeConnectors(visibleText, piece);
    isInPiece.fill(1, start, end);
  }
  return (offset) => {
    const after = visibleOffsets[offset] ?? 0;
    if (!isInPiece[after - 1] || !isInPiece[after]) return false;
    if (!/\s/.test(visibleText.slice(after - 1, after + 1))) return true;
    return !singleMarkOffsets.has(after) && directions[after - 1] === directions[after];
  };
}
