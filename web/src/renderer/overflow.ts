// Fits tables and fixed-width text to the screen. No cell leaves its row or its column, because any row can be the
// heading of those below it. Scrolling is the last resort, because it cuts a value at the edge of the screen, where
// `1000 mg` reads as `100`.

import { createElement } from "./elements.js";
import type { RendererMessages } from "./options.js";

/** The least size of a font, as a fraction of its normal one. */
const MIN_FONT_SCALE = 0.75;
/** The first column of a scrolling table stays in view if it takes at most this fraction of the width. */
const MAX_STICKY_FRACTION = 0.4;
/** Allows for borders and rounding, and is less than the padding of a cell. */
const EDGE_TOLERANCE_PX = 2;

function isOverflowing(element: Element): boolean {
  return element.scrollWidth > element.clientWidth;
}

/** Fits the content of `root` now, if it is displayed, and again whenever its width changes. */
export function fitContent(root: HTMLElement, messages: RendererMessages): void {
  const tables = [...root.querySelectorAll("table")].filter((table) => !table.parentElement?.closest("table"));
  const regions = tables.map((table, index) => {
    const region = createElement("section", { className: "table", dir: table.dir });
    region.setAttribute("aria-label", messages.tableLabel.replace("{position}", String(index + 1)));
    table.replaceWith(region);
    region.append(table);
    region.addEventListener("scroll", () => markClippedCells([region]));
    return region;
  });
  const blocks = [...regions, ...root.querySelectorAll<HTMLElement>(".columns")];
  if (blocks.length === 0) return;
  // Each step reads all widths before it changes any, so that the browser computes the layout once.
  const fitBlocks = (): void => {
    for (const notice of root.querySelectorAll(".scroll-notice")) notice.remove();
    for (const block of blocks) {
      block.removeAttribute("tabindex");
      block.classList.remove("sticky");
      block.style.removeProperty("--font-scale");
    }
    const scales = blocks.map((block) => (isOverflowing(block) ? (0.97 * block.clientWidth) / block.scrollWidth : 1));
    for (const [index, scale] of scales.entries()) {
      blocks[index]?.style.setProperty("--font-scale", String(Math.max(scale, MIN_FONT_SCALE)));
    }
    for (const block of blocks.filter(isOverflowing)) {
      block.tabIndex = 0;
      block.before(createElement("p", { className: "scroll-notice", dir: "auto" }, [messages.scrollNotice]));
    }
    for (const region of regions.filter(canKeepFirstColumn)) region.classList.add("sticky");
    markClippedCells(regions);
  };
  // The height of `root` changes with its layout, so an empty element measures the width.
  const ruler = root.appendChild(createElement("div"));
  let fittedWidth = ruler.clientWidth;
  fitBlocks();
  const observer = new ResizeObserver(() => {
    if (!root.parentNode) return observer.disconnect();
    if (ruler.clientWidth !== fittedWidth) fitBlocks();
    fittedWidth = ruler.clientWidth;
  });
  observer.observe(ruler);
  // A closed `details` element has no layout.
  root.addEventListener("toggle", fitBlocks, { capture: true });
}

/** Returns whether the first cell of each row is in the first column, and every other cell fits beside that. */
function canKeepFirstColumn(region: HTMLElement): boolean {
  if (!region.hasAttribute("tabindex") || region.querySelector("[rowspan], [colspan], [hidden], td table"))
    return false;
  const cells = [...region.querySelectorAll<HTMLElement>("td, th")];
  const firstWidth = cells[0]?.offsetWidth ?? 0;
  return (
    firstWidth <= MAX_STICKY_FRACTION * region.clientWidth &&
    cells.every((cell) => firstWidth + cell.offsetWidth <= region.clientWidth)
  );
}

/** Marks each cell that is only partly in view, unless it is too wide to be wholly in view at any position. */
function markClippedCells(regions: HTMLElement[]): void {
  const states = regions.flatMap((region) => {
    const cells = [...region.querySelectorAll("td, th")];
    const left = region.getBoundingClientRect().left + region.clientLeft;
    const cover = region.matches(".sticky") ? cells[0]?.getBoundingClientRect() : undefined;
    return cells.map((cell) => {
      const box = cell.getBoundingClientRect();
      const isOutside = Math.max(left - box.left, box.right - left - region.clientWidth) > EDGE_TOLERANCE_PX;
      const overlapWidth = cover && cell.previousElementSibling ? measureOverlap(box, cover) : 0;
      return { cell, isClipped: box.width <= region.clientWidth && (isOutside || overlapWidth > EDGE_TOLERANCE_PX) };
    });
  });
  for (const { cell, isClipped } of states) cell.classList.toggle("clipped", isClipped);
}

function measureOverlap(first: DOMRect, second: DOMRect): number {
  return Math.min(first.right, second.right) - Math.max(first.left, second.left);
}
