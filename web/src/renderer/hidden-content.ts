// Replaces the content that a record hides. A script of the author's site may have revealed it, so the reader is told of it.

import { isHiddenByStyle } from "./converted-styles.js";
import { boxlessNotices } from "./paired-lines.js";
import { createNotice, droppedStyles } from "./sanitizer.js";
import { listGridCells } from "./table-grid.js";

export function replaceHiddenContent(body: HTMLElement): void {
  for (const element of body.querySelectorAll(":not(col, colgroup)")) replaceHiddenElement(element);
  for (const table of body.querySelectorAll("table")) replaceCollapsedColumns(table);
}

/** Returns one notice, or none if `element` has no content. */
function createNotices(element: Element): HTMLElement[] {
  const hasContent =
    element.textContent?.trim() || element.matches("img, .omitted") || element.querySelector("img, .omitted");
  return hasContent ? [createNotice(element.ownerDocument)] : [];
}

function replaceHiddenElement(element: Element): void {
  const style = droppedStyles.get(element);
  if (!style || !isHiddenByStyle(style)) return;
  const notices = createNotices(element);
  const hasBox = style.declaration.display !== "none";
  if (!hasBox) for (const notice of notices) boxlessNotices.add(notice);
  const isTablePart = element.matches("thead, tbody, tfoot, tr, td, th");
  if (isTablePart && hasBox) {
    // The cells stay, because a cell that spans rows counts their row.
    for (const cell of element.matches("td, th") ? [element] : element.querySelectorAll("td, th")) {
      cell.replaceChildren(...createNotices(cell));
    }
  } else if (isTablePart) {
    const table = element.closest("table");
    if (!table?.nextElementSibling?.matches("bdi.omitted")) table?.after(...notices);
    for (const part of [element, ...element.querySelectorAll("tr")]) part.setAttribute("hidden", "");
  } else if (element.matches("li, dt, dd, caption, summary")) element.replaceChildren(...notices);
  else element.replaceWith(...notices);
}

/** Not every browser collapses a column, and one that does cuts the text of a cell that spans it. */
function replaceCollapsedColumns(table: HTMLTableElement): void {
  const areCollapsed: boolean[] = [];
  for (const column of table.querySelectorAll<HTMLTableColElement>(":scope > colgroup, :scope > * > col")) {
    const [style, groupStyle] = [column, column.parentElement ?? column].map(
      (element) => droppedStyles.get(element)?.declaration,
    );
    if (style?.display === "none" || groupStyle?.display === "none") column.remove();
    else if (!column.firstElementChild) {
      areCollapsed.push(...Array(column.span).fill((style?.visibility || groupStyle?.visibility) === "collapse"));
    }
  }
  if (!areCollapsed.includes(true)) return;
  for (const { cell, columnIndex } of listGridCells(table)) {
    const collapsedCount = areCollapsed.slice(columnIndex, columnIndex + cell.colSpan).filter(Boolean).length;
    if (collapsedCount === cell.colSpan) cell.replaceChildren(...createNotices(cell));
    else if (collapsedCount > 0) cell.dataset.unstyled = "visibility: collapse";
  }
}
