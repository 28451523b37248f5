// Gives each block its direction, and keeps its numbers whole and in their written order. Unicode's bidirectional
// algorithm orders each digit group and sign separately, and so draws `4 000 mg` as `mg 000 4`. Each piece of
// grammar.json gets an empty marker element at both ends, and the style sheet gives the markers control characters. A
// piece can thus span elements, and copied text has no control characters.

import { LINE_SEPARATOR_PATTERN, normalizeLineSeparators, replaceInvisibleCharacters } from "./characters.js";
import { createElement } from "./elements.js";
import { excludeConnectors, findDirection, hasRightToLeftText, listRuns, type TextRange } from "./grammar.js";
import { INLINE_SELECTOR, OBJECT_REPLACEMENT_CHARACTER } from "./inline-text.js";
import { listLineBreaks } from "./line-breaks.js";
import { joinSplitValues } from "./split-values.js";

/** These keep the order of the text beside them. Any other element that is not inline ends a line. */
const ISOLATED_SELECTOR = `bdi, img, .footnote-ref, ${INLINE_SELECTOR}[dir]`;
/** All rows of a table or of a text must start at the same edge. A line break has no direction of its own. */
const ROW_SELECTOR = "thead, tbody, tfoot, tr, .row, br";
const PREFORMATTED_SELECTOR = "pre, .tpir-text";
/** These markers are `br` elements. After a line feed of the style sheet, Firefox moves a digit to the wrong end. */
const BREAK_CLASS_NAME = "tpir-break";
/** The algorithm also reorders Arabic-Indic digits in left-to-right text, and any digits after these controls. */
const REORDERING_PATTERN = /[\u0660-\u066c\u202b\u202e\u2067]/;
/**
 * Digits with their sign and the separators between them. A detached sign includes the space before it, because it would
 * look like a bullet at the start of a line.
 */
const NUMBER_SEQUENCE_PATTERN =
  /(?: ?[\p{Pd}+−] +\.?|[\p{Pd}+−])?\p{N}+(?:(?: ?[\p{Pd}+−] +\.?|[^\S\n\t]|[\p{Pd}.,/:])\p{N}+)*/gu;
const GROUPED_NUMBER_PATTERN =
  /(?:[\p{Pd}+−] \.?|[\p{Pd}+−])?\p{N}+(?:[^\S\n\t](?:\p{N}{3}(?!\p{N})|\p{N}\/\p{N})){0,6}/gu;
const SHORT_UNIT_PATTERN = /^ ?[°\p{L}]{1,3}(?![\p{L}\p{M}])/u;
/** A longer sequence would not fit on a phone. It is a list, and may wrap between its numbers. */
const MAX_UNBROKEN_LENGTH = 24;
/** A browser breaks a word at any character if it is wider than its box, and every box fits a word of this length. */
const MAX_SHORT_WORD_LENGTH = 8;
const LONG_WORD_PATTERN = new RegExp(`\\S{${MAX_SHORT_WORD_LENGTH + 1}}`);

/** Characters that get an element of their own. */
interface Span extends TextRange {
  className: string;
}

interface Marker {
  offset: number;
  className: string;
}

/**
 * Sets the direction of `block` and of the blocks in it, and makes their characters visible and ordered. Below an element
 * that has a `dir` attribute, all blocks have that direction. Otherwise each has that of its first letter.
 */
export function arrangeText(block: HTMLElement, inheritedDirection = "ltr", isDeclared = false): void {
  if (block.dir || block.tagName === "BDI") isDeclared = block.dir === "ltr" || block.dir === "rtl";
  // These rows are in separate paragraphs, whose directions may differ.
  const rowGroup = block.matches(".spaced") ? block.closest<HTMLElement>(".columns, table") : null;
  if (isDeclared || block.matches(ROW_SELECTOR)) block.dir ||= rowGroup?.dir ?? inheritedDirection;
  else block.dir = findBlockDirection(block) ?? inheritedDirection;
  const direction = block.dir;
  joinSplitValues(block);
  const isPreformatted = block.closest(PREFORMATTED_SELECTOR) !== null;
  // A string stands for an element that is arranged by itself.
  const parts: (Text | string)[] = [];
  const collectParts = (parent: Element): void => {
    for (const node of [...parent.childNodes]) {
      if (node instanceof Text) for (const part of normalizeText(node, isPreformatted)) parts.push(part);
      else if (!(node instanceof HTMLElement) || node.hidden) continue;
      else if (node.matches(INLINE_SELECTOR) && !node.matches(ISOLATED_SELECTOR)) collectParts(node);
      else {
        parts.push(node.matches(ISOLATED_SELECTOR) ? OBJECT_REPLACEMENT_CHARACTER : "\n");
        arrangeText(node, direction, isDeclared);
      }
    }
  };
  collectParts(block);
  const text = parts.map((part) => (typeof part === "string" ? part : part.data)).join("");
  const isRightToLeft = direction === "rtl";
  const canReorder = isRightToLeft || hasRightToLeftText(text) || REORDERING_PATTERN.test(text);
  const lines = canReorder ? [...text.matchAll(/.+/g)] : [];
  const markers = lines.flatMap((line) => listMarkers(line[0], line.index, isRightToLeft));
  // Chromium restarts the order of a line at each tab, unless the tab is in a box of its own.
  const tabs = canReorder && isPreformatted ? [...text.matchAll(/\t/g)] : [];
  const spans = [
    ...tabs.map(({ index }) => ({ start: index, end: index + 1, className: "tpir-tab" })),
    ...listUnbrokenRanges(text, !block.closest("table")).map((range) => ({ ...range, className: "tpir-unbroken" })),
  ].sort((first, second) => first.start - second.start);
  insertMarkers(parts, markers, spans);
}

/** Returns the direction of the first letter in `parent`, without the labels that the renderer has added. */
function findBlockDirection(parent: Node): string | undefined {
  for (const node of parent.childNodes) {
    if (node instanceof Element && node.matches(".callout-title, .omitted, [hidden]")) continue;
    const direction = node instanceof Text ? findDirection(node.data) : findBlockDirection(node);
    if (direction) return direction;
  }
  return undefined;
}

/** Returns the nodes that replace `node`. Only the line feeds among their characters break a line. */
function normalizeText(node: Text, isPreformatted: boolean): Text[] {
  const text = replaceInvisibleCharacters(node.data);
  const lines = isPreformatted
    ? [normalizeLineSeparators(text)]
    : text.replace(/[ \t\n]+/g, (gap) => (gap.includes("\n") ? " " : gap)).split(LINE_SEPARATOR_PATTERN);
  node.data = lines[0] ?? "";
  const nodes = [node];
  for (const line of lines.slice(1)) {
    const [separator, next] = [new Text("\n"), new Text(line)];
    nodes.at(-1)?.after(createElement("span", { className: "line-separator" }, [separator]), next);
    nodes.push(separator, next);
  }
  return nodes;
}

function listMarkers(line: string, lineOffset: number, isRightToLeft: boolean): Marker[] {
  const runs = listRuns(line, isRightToLeft);
  const pieceMarkers = runs.flatMap(({ pieces }) =>
    pieces.flatMap((piece) => {
      const { start, end } = excludeConnectors(line, piece);
      // An isolate is neutral. In a left-to-right line, Latin words must still separate the right-to-left ones.
      const strength = !isRightToLeft && findDirection(line.slice(start, end)) ? " strong" : "";
      return [
        { offset: start, className: `tpir-start${strength}` },
        { offset: end, className: `tpir-end${strength}` },
      ];
    }),
  );
  const className = BREAK_CLASS_NAME;
  const breakMarkers = listLineBreaks(line, runs, isRightToLeft).map((offset) => ({ offset, className }));
  // At one offset, a break follows the end of a piece and precedes the start of the next.
  const getOrder = (marker: Marker): number =>
    3 * marker.offset + (marker.className === className ? 1 : marker.className.startsWith("tpir-start") ? 2 : 0);
  return [...pieceMarkers, ...breakMarkers]
    .sort((first, second) => getOrder(first) - getOrder(second))
    .map((marker) => ({ ...marker, offset: lineOffset + marker.offset }));
}

/** Returns the numbers in which a browser could otherwise break the line. A table has no width to spare for units. */
function listUnbrokenRanges(text: string, includesUnits: boolean): TextRange[] {
  let previousEnd = 0;
  return [...text.matchAll(NUMBER_SEQUENCE_PATTERN)].flatMap(({ 0: sequence, index: offset }) => {
    const isList = sequence.length > MAX_UNBROKEN_LENGTH;
    return [...sequence.matchAll(isList ? GROUPED_NUMBER_PATTERN : /.+/gs)].flatMap(({ 0: number, index }) => {
      const [start, end] = [offset + index, offset + index + number.length];
      const unit = (includesUnits && SHORT_UNIT_PATTERN.exec(text.slice(end, end + 5))?.[0]) || "";
      const context = text.slice(Math.max(0, start - MAX_SHORT_WORD_LENGTH), end + MAX_SHORT_WORD_LENGTH);
      const mayBreakAnywhere = includesUnits && number.length <= MAX_UNBROKEN_LENGTH && LONG_WORD_PATTERN.test(context);
      if (!/[\s\p{Pd}/]/u.test(number + unit) && !mayBreakAnywhere) return [];
      // In `5 mg - 10 mg - 20 mg`, only the space before each dash can wrap.
      const wrapsAtStart = number.startsWith(" ") && !/\s/.test(text.slice(previousEnd, start));
      previousEnd = end + unit.length;
      return [{ start: start + Number(wrapsAtStart), end: previousEnd }];
    });
  });
}

/** The offsets of `markers` and `spans` ascend, and refer to the concatenation of `parts`. */
function insertMarkers(parts: (Text | string)[], markers: Marker[], spans: Span[]): void {
  if (markers.length + spans.length === 0) return;
  let [offset, markerIndex, spanIndex] = [0, 0, 0];
  for (const part of parts) {
    const [partStart, partEnd] = [offset, offset + part.length];
    if (typeof part !== "string") {
      const fragment = new DocumentFragment();
      for (;;) {
        for (let marker = markers[markerIndex]; marker && marker.offset <= offset; marker = markers[++markerIndex]) {
          // Only the end of a piece belongs to the text before it.
          if (offset === partEnd && !marker.className.startsWith("tpir-end")) break;
          fragment.append(
            createElement(marker.className === BREAK_CLASS_NAME ? "br" : "span", { className: marker.className }),
          );
        }
        if (offset === partEnd) break;
        while ((spans[spanIndex]?.end ?? Infinity) <= offset) spanIndex++;
        const { start = Infinity, end = Infinity, className = "" } = spans[spanIndex] ?? {};
        const isInSpan = start <= offset;
        const nextOffset = Math.min(partEnd, markers[markerIndex]?.offset ?? Infinity, isInSpan ? end : start);
        const text = part.data.slice(offset - partStart, nextOffset - partStart);
        fragment.append(isInSpan ? createElement("span", { className }, [text]) : text);
        offset = nextOffset;
      }
      part.replaceWith(fragment);
    }
    offset = partEnd;
  }
}
