// Draws lines whose spaces position their fields as a wide screen does: every space is kept, and the rows scroll together.
// A row inherits the record's sizes and generic fonts, and has its indentation and alignment at the desktop's width.

import { formatLength } from "./applied-styles.js";
import { textStyles } from "./converted-styles.js";
import { createElement } from "./elements.js";
import type { TextRange } from "./grammar.js";
import { type InlineText, readInlineText } from "./inline-text.js";
import { LAST_CELL_COLUMN_COUNT } from "./text.js";

/** A line without its trailing white space. All offsets refer to the inline text of its block. */
export interface SpacedLine extends TextRange {
  gaps: TextRange[];
}

type InlinePart = TextRange & { node: Node };

/** Replaces each of `lines`, which are in document order, with a row that has a cell for each field and each gap. */
export function createSpacedRows(block: HTMLElement, lines: SpacedLine[], range: Range): void {
  if (lines.length === 0) return;
  const parts = listParts(readInlineText(block));
  // An extraction leaves the offsets before it valid.
  for (const { start, end, gaps } of [...lines].reverse()) {
    let lineBreak: Node | undefined;
    for (let part = parts.at(-1); part && part.start >= end; part = parts.at(-1)) {
      if (part.node instanceof HTMLBRElement) lineBreak = part.node;
      else if (!(part.node instanceof Text)) lineBreak = undefined;
      parts.pop();
    }
    const last = parts.at(-1)?.node;
    if (last instanceof Text) range.setEnd(last, end - (parts.at(-1)?.start ?? 0));
    else if (last) range.setEndAfter(last);
    const offsets = [0, ...gaps.flatMap((gap) => [gap.start - start, gap.end - start])].reverse();
    for (const offset of offsets) setRangeStart(range, parts, start + offset);
    // The style is read before the extraction, which copies text nodes. The last offset is the start of the row.
    const { textIndent = 0, textAlign = "", width = 0 } = textStyles.get(range.startContainer) ?? {};
    const row = createElement("div", { className: "row spaced" }, [range.extractContents()]);
    row.dataset.unstyled = "spaces";
    range.insertNode(row);
    // The row is a block, which ends its line.
    lineBreak?.parentNode?.removeChild(lineBreak);
    if (!start) row.style.marginInlineStart = formatLength(textIndent);
    const alignment = /center|right|end/.exec(textAlign)?.[0];
    if (alignment) row.style.justifyContent = `safe ${alignment}`;
    if (alignment) row.classList.add("aligned");
    if (alignment && !block.closest("table")) row.style.minWidth = formatLength(width - (start ? 0 : textIndent));
    for (const cell of splitRow(row, offsets, range)) row.prepend(cell);
  }
}

/** Puts the rows of `root` into one scrolling block. Those in a table scroll with that table. */
export function wrapSpacedRows(root: HTMLElement): void {
  const rows = [...root.querySelectorAll(".spaced:not(table *)")];
  const [first, last] = [rows[0], rows.at(-1)];
  let parent = first?.parentElement;
  while (parent && last && !(parent.matches("div") && parent.contains(last))) parent = parent.parentElement;
  if (!parent || !first || !last) return;
  const children = [...parent.childNodes];
  const findIndex = (row: Element): number => children.findIndex((child) => child.contains(row));
  const content = children.slice(findIndex(first), findIndex(last) + 1);
  const wrapper = createElement("div", { className: "scaled" });
  parent.insertBefore(createElement("div", { className: "columns spaced-rows" }, [wrapper]), content[0] ?? null);
  for (const node of content) wrapper.append(node);
}

/** Moves the content of `row` into a cell for each of `offsets`, which descend and start each field and each gap. */
function splitRow(row: HTMLElement, offsets: number[], range: Range): HTMLElement[] {
  const parts = listParts(readInlineText(row));
  const cells = offsets.map((offset, index) => {
    range.selectNodeContents(row);
    if (offset > 0) setRangeStart(range, parts, offset);
    const className = index === 0 ? "cell last" : index % 2 === 1 ? "cell gap" : "cell";
    return createElement("span", { className }, [range.extractContents()]);
  });
  const columnCount = Math.min(cells[0]?.textContent?.length ?? 0, LAST_CELL_COLUMN_COUNT);
  cells[0]?.style.setProperty("--column-count", String(columnCount));
  return cells;
}

function listParts({ nodes, objects }: InlineText): InlinePart[] {
  return [...nodes, ...objects].sort((first, second) => first.start - second.start || first.end - second.end);
}

/** Starts `range` at `offset`, and removes the later ones of `parts`. */
function setRangeStart(range: Range, parts: InlinePart[], offset: number): void {
  while ((parts.at(-1)?.start ?? 0) > offset) parts.pop();
  const part = parts.at(-1);
  if (part?.node instanceof Text) range.setStart(part.node, offset - part.start);
  else if (part) range.setStartBefore(part.node);
}
