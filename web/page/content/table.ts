// A table that is wider than the screen becomes labelled fields, row by row. Scrolling would cut a value at the edge
// of the screen, where `1000 mg` reads as `100`.

import { createElement } from "../dom.js";
import { formatMessage } from "../localization.js";

export interface TableCell {
  alignment: string;
  /** Returns new nodes on each call. */
  renderContent: () => (Node | string)[];
}

const layoutsByRegion = new WeakMap<Element, { grid: HTMLElement; fields: HTMLElement }>();

/** The first of `rows` is the header. The result holds both layouts until `selectTableLayouts` is called. */
export function renderTable(rows: TableCell[][], position: number): HTMLElement {
  const layouts = { grid: renderGrid(rows), fields: renderFields(rows) };
  const region = createElement("section", { className: "table", dir: "auto" }, [layouts.grid, layouts.fields]);
  region.setAttribute("aria-label", formatMessage("tableLabel", { position }));
  layoutsByRegion.set(region, layouts);
  return region;
}

/** Gives each table in `container`, which must be displayed, the layout for its current width. */
export function selectTableLayouts(container: Element): void {
  const regions = [...container.querySelectorAll(".table")];
  for (const region of regions) region.replaceChildren(layoutsByRegion.get(region)?.grid ?? "");
  const overflowingRegions = regions.filter((region) => region.scrollWidth > region.clientWidth);
  for (const region of overflowingRegions) region.replaceChildren(layoutsByRegion.get(region)?.fields ?? "");
}

function renderGrid(rows: TableCell[][]): HTMLElement {
  const rowElements = rows.map((row, rowIndex) => {
    const tag = rowIndex === 0 ? "th" : "td";
    const cells = row.map((cell) => createElement(tag, { className: cell.alignment }, cell.renderContent()));
    return createElement("tr", {}, cells);
  });
  return createElement("table", {}, [
    createElement("thead", {}, rowElements.slice(0, 1)),
    createElement("tbody", {}, rowElements.slice(1)),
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
