// Keeps values in their written order in lines with right-to-left text. Unicode's bidirectional algorithm orders each
// digit group and sign separately, and so draws `4 000 mg` as `mg 000 4`. Each value gets a marker element at both
// ends, and the style sheet gives the markers control characters. A value can thus span elements, and copied text is
// unchanged.

import { createElement } from "../dom.js";

/** The blocks of the right-to-left scripts, without the digits and separators of Arabic numbers. */
const RTL_RANGES =
  "\\u0590-\\u060b\\u060d-\\u061b\\u061d-\\u065f\\u066d-\\u06ef\\u06fa-\\u08ff\\ufb1d-\\ufdff\\ufe70-\\ufefc" +
  "\\u{10800}-\\u{10fff}\\u{1e800}-\\u{1efff}";
const RTL_MARKS = "\\u061c\\u200f";
const EMBEDDING_CONTROLS = "\\u202a-\\u202e\\u2066-\\u2069";
const REORDERING_PATTERN = new RegExp(`[${RTL_RANGES}${RTL_MARKS}${EMBEDDING_CONTROLS}\\u0660-\\u066c]`, "u");
const RTL_PATTERN = new RegExp(`[${RTL_RANGES}${RTL_MARKS}]`, "u");
const STRONG_CHARACTER_PATTERN = new RegExp(`[\\p{L}\\u200e${RTL_MARKS}]`, "u");
const SEGMENT_PATTERN = new RegExp(`[^${RTL_RANGES}${EMBEDDING_CONTROLS}]+`, "gu");
/** A number and a right-to-left unit. A sign after them is an operator, as in a range. */
const RTL_QUANTITY_PATTERN = new RegExp(`\\p{N} ?[${RTL_RANGES}]+ ?$`, "u");
const QUANTITY_CONTEXT_LENGTH = 20;
/** Captures the sign, and the rest of a value up to its last unit or sign. */
const VALUE_PATTERN =
  /((?:[-+−–±<>≤≥~≈\p{Sc}][= \u00a0\u061c\u200e\u200f]{0,2}){0,3})([.°]?[\p{L}\p{N}([{](?:.*[\p{L}\p{M}\p{N})\]}])?(?:\s?[%‰٪°℃℉′″\p{Sc}]|[-+−*])*)/u;
/** Brackets, and punctuation that ends a clause. */
const DELIMITER_PATTERN = /[()[\]{}]|[.,،;:!?](?=\s+[^\p{L}\s])/gu;

interface Marker {
  offset: number;
  className: string;
}

/** `block` must contain only inline content. */
export function isolateValues(block: Element): void {
  const text = block.textContent ?? "";
  // In Chromium, a line's numbers also depend on the letters of the previous line, and a line without letters has the
  // direction of its container.
  const canReorder = REORDERING_PATTERN.test(text);
  const markers = [...text.matchAll(/.+/g)]
    .filter(([line]) => canReorder || !STRONG_CHARACTER_PATTERN.test(line))
    .flatMap((line) => listMarkers(line[0], line.index));
  if (markers.length === 0) return;
  const textNodes: Text[] = [];
  const walker = document.createTreeWalker(block, NodeFilter.SHOW_TEXT);
  while (walker.nextNode()) textNodes.push(walker.currentNode as Text);
  let nodeStart = 0;
  let markerIndex = 0;
  for (const node of textNodes) {
    const fragment = document.createDocumentFragment();
    let copiedLength = 0;
    for (let marker = markers[markerIndex]; marker; marker = markers[++markerIndex]) {
      const offset = marker.offset - nodeStart;
      if (offset > node.length) break;
      fragment.append(node.data.slice(copiedLength, offset), createElement("span", { className: marker.className }));
      copiedLength = offset;
    }
    fragment.append(node.data.slice(copiedLength));
    nodeStart += node.length;
    node.replaceWith(fragment);
  }
}

function listMarkers(line: string, lineOffset: number): Marker[] {
  const isRightToLeftLine = RTL_PATTERN.test(STRONG_CHARACTER_PATTERN.exec(line)?.[0] ?? "");
  const markers: Marker[] = [];
  for (const segment of line.matchAll(SEGMENT_PATTERN)) {
    const delimiterOffsets = isRightToLeftLine ? listDelimiterOffsets(segment[0]) : listUnpairedBrackets(segment[0]);
    let clauseStart = 0;
    for (const clauseEnd of [...delimiterOffsets, segment[0].length]) {
      const range = findValue(line, segment.index + clauseStart, segment.index + clauseEnd);
      clauseStart = clauseEnd + 1;
      if (!range) continue;
      // An isolate is neutral. In a left-to-right line, Latin words must still separate the right-to-left ones.
      const strength = !isRightToLeftLine && /\p{L}/u.test(line.slice(...range)) ? " strong" : "";
      markers.push(
        { offset: lineOffset + range[0], className: `value-start${strength}` },
        { offset: lineOffset + range[1], className: `value-end${strength}` },
      );
    }
  }
  return markers;
}

/** Returns the ascending offsets of the unpaired brackets, and of the clause ends outside of brackets. */
function listDelimiterOffsets(segment: string): number[] {
  const offsets: number[] = [];
  const openIndexes: number[] = [];
  for (const { 0: delimiter, index } of segment.matchAll(DELIMITER_PATTERN)) {
    const openIndex = ")]}".includes(delimiter) ? openIndexes.pop() : undefined;
    if ("([{".includes(delimiter)) openIndexes.push(offsets.length);
    if (openIndex === undefined) offsets.push(index);
    else offsets.length = openIndex;
  }
  return offsets;
}

function listUnpairedBrackets(segment: string): number[] {
  return listDelimiterOffsets(segment).filter((offset) => "()[]{}".includes(segment.charAt(offset)));
}

/** Returns the range of the value between the offsets `start` and `end` of `line`, without the punctuation around it. */
function findValue(line: string, start: number, end: number): [number, number] | undefined {
  const match = VALUE_PATTERN.exec(line.slice(start, end));
  if (!match || !/[\p{L}\p{N}]/u.test(match[0])) return undefined;
  const matchStart = start + match.index;
  const sign = match[1] ?? "";
  const precedingText = line.slice(Math.max(0, matchStart - QUANTITY_CONTEXT_LENGTH), matchStart);
  // Hebrew joins a prefix to a number with a hyphen.
  const isConnector =
    /[\u05d0-\u05ea]$/.test(precedingText) ||
    (RTL_QUANTITY_PATTERN.test(precedingText) && isInfix(sign, precedingText));
  return [matchStart + (isConnector && /^[-–+]/.test(sign) ? sign.length : 0), matchStart + match[0].length];
}

/** An infix operator has a space on both sides or on neither. */
function isInfix(sign: string, precedingText: string): boolean {
  return sign.endsWith(" ") === precedingText.endsWith(" ");
}
