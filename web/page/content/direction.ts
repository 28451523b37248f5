// Keeps values in their written order in lines with right-to-left text. Unicode's bidirectional algorithm orders each
// digit group and sign separately, and so draws `4 000 mg` as `mg 000 4`. Each value gets a marker element at both
// ends, and the style sheet gives the markers control characters. A value can thus span elements, and copied text is
// unchanged.

import { createElement, listTextNodes } from "../dom.js";
import { replaceInvisibleCharacters } from "./characters.js";
import { listLineBreaks } from "./line-breaks.js";
import { EMBEDDING_CONTROLS, findValues, JOINING_SPACE, RTL_RANGES, type ValueRange } from "./values.js";

const RTL_MARKS = "\\u061c\\u200f";
const REORDERING_PATTERN = new RegExp(`[${RTL_RANGES}${RTL_MARKS}${EMBEDDING_CONTROLS}\\u0660-\\u066c]`, "u");
const RTL_PATTERN = new RegExp(`[${RTL_RANGES}${RTL_MARKS}]`, "u");
const STRONG_CHARACTER_PATTERN = new RegExp(`[\\p{L}\\u200e${RTL_MARKS}]`, "u");
const UNMARKED_CHARACTER_PATTERN = new RegExp(`[^\\u200e${RTL_MARKS}]`, "g");
const EMBEDDED_TEXT_PATTERN = new RegExp(`[^${EMBEDDING_CONTROLS}]+`, "g");
/** The end of a number that a space, or an operator between spaces, separates from the next one. */
const SPACED_NUMBER_PATTERN = /[\d٠-٩۰-۹]\s\S?\s?\p{N}/u;

interface Marker {
  offset: number;
  className: string;
}

/** Returns whether the first letter or directional mark of `text` is right-to-left. */
export function isRightToLeft(text: string): boolean {
  return RTL_PATTERN.test(STRONG_CHARACTER_PATTERN.exec(text)?.[0] ?? "");
}

/** Makes the characters of `block`, which must contain only inline content, visible and in order. */
export function isolateValues(block: Element): void {
  const textNodes = listTextNodes(block);
  for (const node of textNodes) node.data = replaceInvisibleCharacters(node.data);
  const text = textNodes.map(maskKnownCharacters).join("");
  // In Chromium, a line's numbers also depend on the letters of the previous line, and a line without letters has the
  // direction of its container.
  const canReorder = REORDERING_PATTERN.test(text);
  const isRightToLeftContext = STRONG_CHARACTER_PATTERN.test(text)
    ? isRightToLeft(text)
    : block.closest("div[dir], section[dir]")?.getAttribute("dir") === "rtl";
  const markers = [...text.matchAll(/.+/g)]
    .filter(([line]) => canReorder || !STRONG_CHARACTER_PATTERN.test(line))
    .flatMap((line) => listMarkers(line[0], line.index, isRightToLeftContext));
  if (markers.length === 0) return;
  let nodeStart = 0;
  let markerIndex = 0;
  for (const node of textNodes) {
    const fragment = document.createDocumentFragment();
    let copiedLength = 0;
    for (let marker = markers[markerIndex]; marker; marker = markers[++markerIndex]) {
      const offset = marker.offset - nodeStart;
      if (offset > node.length) break;
      const element = createElement("span", { className: marker.className });
      if (marker.className === "value-arrow") element.setAttribute("aria-hidden", "true");
      fragment.append(node.data.slice(copiedLength, offset), element);
      copiedLength = offset;
    }
    fragment.append(node.data.slice(copiedLength));
    nodeStart += node.length;
    node.replaceWith(fragment);
  }
}

/** Replaces the characters whose element shows that they are no sign, or do not end a value. */
function maskKnownCharacters({ data, parentElement }: Text): string {
  if (parentElement?.matches(".bullet")) return "•";
  return parentElement?.matches("a.phone") ? data.replace(/\s/g, JOINING_SPACE) : data;
}

/** A line without a letter takes the direction of its block or table. */
function listMarkers(line: string, lineOffset: number, isRightToLeftContext: boolean): Marker[] {
  const hasDirection = STRONG_CHARACTER_PATTERN.test(line);
  const isRightToLeftLine = hasDirection ? isRightToLeft(line) : isRightToLeftContext;
  const ranges = hasDirection || isRightToLeftLine ? listValueRanges(line) : listLeftToRightRanges(line);
  const lineMarkers = isRightToLeftLine && !hasDirection ? [{ offset: lineOffset, className: "rtl-start" }] : [];
  const valueMarkers = ranges.flatMap(({ start, end }, index) => {
    // An isolate is neutral. In a left-to-right line, Latin words must still separate the right-to-left ones.
    const strength = !isRightToLeftLine && /\p{L}/u.test(line.slice(start, end)) ? " strong" : "";
    // `12 250` may also be two numbers, which a reader would take from the right. An arrow shows the stored order.
    const arrowIndex = isRightToLeftLine ? line.slice(start, end).search(SPACED_NUMBER_PATTERN) : -1;
    const markers = [
      { offset: lineOffset + start, className: `value-start${strength}` },
      ...(arrowIndex < 0 ? [] : [{ offset: lineOffset + start + arrowIndex + 1, className: "value-arrow" }]),
      { offset: lineOffset + end, className: `value-end${strength}` },
    ];
    // With one space between them, `3` and `500 mg` would read as one number.
    const needsGap = isRightToLeftLine && ranges[index + 1]?.start === end + 1 && /\s/.test(line.charAt(end));
    return needsGap ? [...markers, { offset: lineOffset + end, className: "value-gap" }] : markers;
  });
  const className = isRightToLeftLine ? "rtl-break" : "ltr-break";
  const breakMarkers = listLineBreaks(line, ranges, isRightToLeftLine).map((offset) => ({
    offset: lineOffset + offset,
    className,
  }));
  // At one offset, a break follows the end of a value and precedes the start of the next.
  const getOrder = (marker: Marker): number => 2 * marker.offset + Number(marker.className.startsWith("value-start"));
  return [...lineMarkers, ...valueMarkers, ...breakMarkers].sort((left, right) => getOrder(left) - getOrder(right));
}

function listLeftToRightRanges(line: string): ValueRange[] {
  const parts = [...line.matchAll(EMBEDDED_TEXT_PATTERN)].filter(([part]) => /\p{N}/u.test(part));
  return parts.map(({ 0: part, index }) => ({ start: index, end: index + part.length }));
}

function listValueRanges(line: string): ValueRange[] {
  const offsets = Array.from(line.matchAll(UNMARKED_CHARACTER_PATTERN), ({ index }) => index);
  const ranges = findValues(offsets.map((offset) => line.charAt(offset)).join(""));
  return ranges.map(({ start, end }) => ({ start: offsets[start] ?? 0, end: (offsets[end - 1] ?? 0) + 1 }));
}
