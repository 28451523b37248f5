// A table that is wider than the screen becomes labelled fields, row by row. Scrolling would cut a value at the edge
// of the screen, where `1000 mg` reads as `100`.

import { createElement } from "../dom.js";
import { formatMessage } from "../localization.js";
import { isRightToLeft } from "./direction.js";

export interface TableCell {
  alignment: string;
  /** Returns new nodes on each call. */
  renderContent: () => (Node | string)[];
}

/** Limits the header text that a table repeats when it is shown as labelled fields. */
export const MAX_REPEATED_HEADER_LENGTH = 100_000;

const layoutsByRegion = new WeakMap<Element, { grid: HTMLElement; fields: HTMLElement }>();

/** The result holds both layouts until `selectTableLayouts` is called. */
export function renderTable(rows: TableCell[][], position: number, hasHeader: boolean): HTMLElement {
  const fields = renderFields(hasHeader ? rows : [(rows[0] ?? []).map(createColumnLabel), ...rows]);
  const layouts = { grid: renderGrid(rows, Number(hasHeader)), fields };
  const dir = isRightToLeft(layouts.grid.textContent ?? "") ? "rtl" : "ltr";
  const region = createElement("section", { className: "table", dir }, [layouts.grid, layouts.fields]);
  region.setAttribute("aria-label", formatMessage("tableLabel", { position }));
  layoutsByRegion.set(region, layouts);
  return region;
}

/** Labels each cell with the letter of its column, at every width. */
export function renderDetachedFields(rows: TableCell[][], firstColumnIndex: number): HTMLElement {
  const labels = (rows[0] ?? []).map((cell, index) => createColumnLabel(cell, firstColumnIndex + index));
  const fields = renderFields([labels, ...rows]);
  const text = Array.from(fields.querySelectorAll("dd"), (cell) => cell.textContent).join();
  return createElement("div", { className: "table", dir: isRightToLeft(text) ? "rtl" : "ltr" }, [fields]);
}

/** Gives each table in `container`, which must be displayed, the layout for its current width. */
export function selectTableLayouts(container: Element): void {
  const regions = [...container.querySelectorAll("section.table")];
  for (const region of regions) region.replaceChildren(layoutsByRegion.get(region)?.grid ?? "");
  const overflowingRegions = regions.filter((region) => region.scrollWidth > region.clientWidth);
  for (const region of overflowingRegions) region.replaceChildren(layoutsByRegion.get(region)?.fields ?? "");
}

/** Letters, as in a spreadsheet, because a number could be taken for a value. */
function createColumnLabel(_: TableCell, index: number): TableCell {
  return { alignment: "", renderContent: () => [String.fromCharCode(65 + (index % 26)).repeat(1 + index / 26)] };
}

function renderGrid(rows: TableCell[][], headerRowCount: number): HTMLElement {
  const rowElements = rows.map((row, rowIndex) => {
    const cells = row.map((cell) => {
      const element = createElement(
        rowIndex < headerRowCount ? "th" : "td",
        { className: cell.alignment },
        cell.renderContent(),
      );
      return element.textContent ? element : createElement("td");
    });
    return createElement("tr", {}, cells);
  });
  return createElement("table", {}, [
    createElement("thead", {}, rowElements.slice(0, headerRowCount)),
    createElement("tbody", {}, rowElements.slice(headerRowCount)),
  ]);
}

function renderFields([header = [], ...bodyRows]: TableCell[][]): HTMLElement {
  const lists = (bodyRows.length > 0 ? bodyRows : [[]]).map((row) => {
    const fields = Array.from({ length: Math.max(header.length, row.length) }, (_, index) =>
      createElement("div", {}, [
        createElement("dt", {}, header[index]?.renderContent()),
        createElement("dd", {}, [createElement("p", {}, row[index]?.renderContent())]),
      ]),
    );
    return createElement("dl", {}, fields);
  });
  return createElement("div", {}, lists);
}
