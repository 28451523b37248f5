// Limits on the structure of a record. Beyond them, a browser's layout takes far longer than the record's size suggests.

import { INLINE_SELECTOR } from "./inline-text.js";
import { listGridCells } from "./table-grid.js";

const MAX_ELEMENT_COUNT = 20_000;
/** Includes the elements that the renderer adds around numbers and columns, in any format. */
const MAX_DRAWN_ELEMENT_COUNT = 40_000;
const MAX_DEPTH = 200;
/** Limits the sum of the inline ancestors of all words and elements, since each line has a box for every one of them. */
const MAX_TOTAL_INLINE_DEPTH = 100_000;
/** Chromium takes quadratic time to select quotation marks. */
const MAX_QUOTATION_COUNT = 1000;
/** `colspan` has the same limit. */
const MAX_COLUMN_COUNT = 1000;
/** Limits the sum of the products of each table's rows and columns. */
const MAX_SLOT_COUNT = 200_000;
/** Limits the elements that the parser could create by reopening unclosed formatting elements. */
const MAX_REOPENED_COUNT = 400_000;
/** The parser reopens at most this many elements with the same tag and attributes. */
const MAX_EQUAL_TAG_COUNT = 3;
const FORMATTING_TAGS = "(?:b|big|code|em|font|i|nobr|s|small|strike|strong|tt|u)(?=[\\s/>])";
const FORMATTING_TAG_PATTERN = new RegExp(`<${FORMATTING_TAGS}(?:"[^"<]*"|'[^'<]*'|[^<>])*`, "gi");
const OTHER_TAG_PATTERN = new RegExp(`<(?!/?${FORMATTING_TAGS})`, "i");

export function checkLimit(name: string, count: number, limit: number): void {
  if (count > limit) throw new RangeError(`the record has more than ${limit} ${name}`);
}

/** Runs before the parser, which cannot be interrupted. */
export function checkSourceComplexity(html: string): void {
  const tagCounts = new Map<string, number>();
  for (const [tag] of html.matchAll(FORMATTING_TAG_PATTERN)) {
    tagCounts.set(tag, Math.min(MAX_EQUAL_TAG_COUNT, (tagCounts.get(tag) ?? 0) + 1));
  }
  const openCount = [...tagCounts.values()].reduce((total, count) => total + count, 0);
  checkLimit("formatting tags times other tags", openCount * html.split(OTHER_TAG_PATTERN).length, MAX_REOPENED_COUNT);
}

/** Returns the sum of the depths of the elements in `root`. */
export function checkNesting(root: Element): number {
  let [totalDepth, totalInlineDepth] = [0, 0];
  const visitElement = (element: Element, depth: number, inlineDepth: number): void => {
    checkLimit("levels of elements", depth, MAX_DEPTH);
    totalDepth += depth;
    for (const node of element.childNodes) {
      totalInlineDepth += inlineDepth * (node instanceof Text ? (node.data.match(/\p{N}+|\p{L}+/gu)?.length ?? 0) : 1);
      if (node instanceof Element) visitElement(node, depth + 1, inlineDepth + Number(node.matches(INLINE_SELECTOR)));
    }
  };
  visitElement(root, 0, 0);
  checkLimit("words times levels of inline elements", totalInlineDepth, MAX_TOTAL_INLINE_DEPTH);
  return totalDepth;
}

export function checkTreeComplexity(root: Element): void {
  checkLimit("elements", root.getElementsByTagName("*").length, MAX_ELEMENT_COUNT);
  checkLimit("quotations", root.getElementsByTagName("q").length, MAX_QUOTATION_COUNT);
  let slotCount = 0;
  for (const table of root.querySelectorAll("table")) {
    let columnCount = 0;
    for (const column of table.querySelectorAll<HTMLTableColElement>(":scope > colgroup, :scope > * > col")) {
      if (!column.firstElementChild) columnCount += column.span;
    }
    checkLimit("columns in a table", columnCount, MAX_COLUMN_COUNT);
    for (const { cell, columnIndex } of listGridCells(table)) {
      columnCount = Math.max(columnCount, columnIndex + cell.colSpan);
      checkLimit("columns in a table", columnIndex, MAX_COLUMN_COUNT);
    }
    slotCount += columnCount * table.rows.length;
    checkLimit("rows times columns", slotCount, MAX_SLOT_COUNT);
  }
}

/** Runs before the first layout of `root`. */
export function checkDrawnComplexity(root: Element): void {
  checkLimit("drawn elements", root.getElementsByTagName("*").length, MAX_DRAWN_ELEMENT_COUNT);
  if (root.querySelector(".markup")) checkNesting(root);
}
