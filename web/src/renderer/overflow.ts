// Fits tables and fixed-width text to the screen. No cell leaves its row or its column, because any row can be the
// heading of those below it. Scrolling is the last resort, because it cuts a value at the edge of the screen, where
// `1000 mg` reads as `100`.

import { createElement } from "./elements.js";
import { INLINE_SELECTOR } from "./inline-text.js";
import type { RendererMessages } from "./options.js";
import { removeOverhangs } from "./overhangs.js";
import { selectTableLayouts } from "./paired-lines.js";

/** The least size of a font, as a fraction of its normal one. */
const MIN_FONT_SCALE = 0.75;
const MIN_NUMBER_SCALE = 0.3;
/** Text that its author has made this small does not shrink further. */
const MIN_FONT_SIZE_PX = 11;
/** The first column of a scrolling table stays in view if it takes at most this fraction of the width. */
const MAX_STICKY_FRACTION = 0.4;
/** Allows for borders and rounding, and is less than the padding of a cell. */
const EDGE_TOLERANCE_PX = 2;
/** An arrow key scrolls by up to this distance, so a cell needs this much spare width to come wholly into view. */
const SCROLL_STEP_PX = 48;
const CELL_SELECTOR = "td, th, caption, .cell:not(.gap)";

function isOverflowing(element: Element): boolean {
  return element.scrollWidth > element.clientWidth;
}

/** Spaced rows do not shrink, because the prose between them would. */
function computeMinScale(block: HTMLElement): number {
  if (block.matches(".spaced-rows")) return 1;
  const sizes = Array.from(block.querySelectorAll("[style*=font-size]:not(sub, sup)"), (element) =>
    element.textContent?.trim() ? Number.parseFloat(getComputedStyle(element).fontSize) : Infinity,
  ).sort((first, second) => first - second);
  const medianSize = sizes[sizes.length >> 1] ?? Infinity;
  return Math.min(1, Math.max(MIN_FONT_SCALE, MIN_FONT_SIZE_PX / medianSize));
}

/**
 * Fits the content of `root` now, if it is displayed, and again whenever its width changes. Each fit may add frames, and
 * then calls `onFit`.
 */
export function fitContent(root: HTMLElement, messages: RendererMessages, onFit: () => void): void {
  const tables = [...root.querySelectorAll("table")].filter((table) => !table.parentElement?.closest("table"));
  const regions = tables.map((table, index) => {
    const region = createElement("section", { className: "table", dir: table.dir });
    region.setAttribute("aria-label", messages.tableLabel.replace("{position}", String(index + 1)));
    table.replaceWith(region);
    region.append(createElement("div", { className: "scaled" }, [table]));
    // Inside the region, a margin would take width from the cells, or move them past its edge.
    for (const name of [...table.style].filter((name) => name.startsWith("margin"))) {
      region.style.setProperty(name, table.style.getPropertyValue(name));
      table.style.removeProperty(name);
    }
    return region;
  });
  const blocks = [...regions, ...root.querySelectorAll<HTMLElement>(".columns")];
  const numbers = [...root.querySelectorAll<HTMLElement>(".tpir-unbroken:not(.table *, .row *, pre *)")];
  for (const block of blocks) block.addEventListener("scroll", () => markClippedCells([block]));
  // Each step reads all widths before it changes any, so that the browser computes the layout once.
  const fitBlocks = (): void => {
    for (const notice of root.querySelectorAll(".scroll-notice")) notice.remove();
    removeOverhangs(root);
    shrinkWideNumbers(root, numbers);
    for (const block of blocks) {
      block.removeAttribute("tabindex");
      block.classList.remove("sticky");
      for (const name of ["--font-scale", "--rem-count"]) block.style.removeProperty(name);
    }
    const remSize = Number.parseFloat(getComputedStyle(document.documentElement).fontSize);
    for (const [index, size] of blocks.map((block) => getComputedStyle(block).fontSize).entries()) {
      if (size) blocks[index]?.style.setProperty("--font-rem-count", String(Number.parseFloat(size) / remSize));
    }
    selectTableLayouts(tables);
    const scales = blocks.map((block) =>
      isOverflowing(block) ? Math.max((0.97 * block.clientWidth) / block.scrollWidth, computeMinScale(block)) : 1,
    );
    for (const [index, scale] of scales.entries()) blocks[index]?.style.setProperty("--font-scale", String(scale));
    for (const block of blocks.filter(isOverflowing)) {
      block.tabIndex = 0;
      block.before(createElement("p", { className: "scroll-notice", dir: "auto" }, [messages.scrollNotice]));
    }
    for (const region of regions.filter(canKeepFirstColumn)) region.classList.add("sticky");
    splitWideCells(blocks.filter(isOverflowing));
    markClippedCells(blocks);
    // Paper cannot scroll, so the rules for print scale a block from this width to that of the page.
    for (const [index, width] of blocks.map((block) => block.scrollWidth).entries()) {
      if (width > 0) blocks[index]?.style.setProperty("--rem-count", String(width / remSize));
    }
    onFit();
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
  const sections = [...root.querySelectorAll("details")];
  const describeSections = (): string => sections.map(({ open }) => Number(open)).join("");
  let fittedSections = describeSections();
  // A closed `details` element has no layout. Each one that is open from the start also fires this event.
  const fitToggledSections = (): void => {
    if (describeSections() !== fittedSections) fitBlocks();
    fittedSections = describeSections();
  };
  root.addEventListener("toggle", fitToggledSections, { capture: true });
}

/** A number does not wrap, so a large font or a deep indentation could put its end outside the screen. */
function shrinkWideNumbers(root: HTMLElement, numbers: HTMLElement[]): void {
  for (const number of numbers) number.style.removeProperty("font-size");
  const rootBox = root.getBoundingClientRect();
  const blocks = numbers.map((number) => number.closest(`:not(${INLINE_SELECTOR})`) ?? number);
  // Inline elements can divide a number, so all numbers of a block shrink together.
  const scales = new Map<Element | undefined, number>();
  for (const [index, number] of numbers.entries()) {
    const [box, blockBox] = [number.getBoundingClientRect(), (blocks[index] ?? number).getBoundingClientRect()];
    const overflow = Math.max(box.right - blockBox.right, blockBox.left - box.left);
    // A hanging indentation also puts text outside its block.
    if (overflow <= EDGE_TOLERANCE_PX || (box.left >= rootBox.left && box.right <= rootBox.right)) continue;
    const scale = (0.9 * blockBox.width) / (blockBox.width + overflow);
    scales.set(blocks[index], Math.min(Math.max(scale, MIN_NUMBER_SCALE), scales.get(blocks[index]) ?? 1));
  }
  for (const [index, number] of numbers.entries()) {
    if (scales.has(blocks[index])) number.style.fontSize = `${scales.get(blocks[index])}em`;
  }
}

/** Returns whether the first cell of each row is in the first column, and every other cell fits beside that. */
function canKeepFirstColumn(region: HTMLElement): boolean {
  if (
    !region.hasAttribute("tabindex") ||
    region.querySelector(
      "[rowspan], [colspan], [hidden], td table, col[style*=background], colgroup[style*=background]",
    )
  )
    return false;
  const cells = [...region.querySelectorAll<HTMLElement>("td, th")];
  const firstWidth = cells[0]?.offsetWidth ?? 0;
  return (
    firstWidth <= MAX_STICKY_FRACTION * region.clientWidth &&
    cells.every((cell) => firstWidth + cell.offsetWidth + SCROLL_STEP_PX <= region.clientWidth)
  );
}

/** Gives each word an element in the cells that are too wide to come wholly into view by the arrow keys. */
function splitWideCells(blocks: HTMLElement[]): void {
  const wideCells = blocks.flatMap((block) =>
    [...block.querySelectorAll(`${CELL_SELECTOR}, pre`)].filter(
      (cell) => Math.max(cell.scrollWidth, cell.getBoundingClientRect().width) > block.clientWidth - SCROLL_STEP_PX,
    ),
  );
  for (const cell of wideCells) splitWords(cell);
}

/** A word has the spaces after it, so that a line that is cut at a space also ends with a marked word. */
function splitWords(parent: Element): void {
  for (const node of [...parent.childNodes]) {
    if (node instanceof Text && node.data.trim()) {
      const words = node.data.match(/\s*\S+\s*/g) ?? [];
      node.replaceWith(...words.map((word) => createElement("span", { className: "word" }, [word])));
    } else if (node instanceof Element && node.matches(".word, .tpir-unbroken")) node.classList.add("word");
    else if (node instanceof Element) splitWords(node);
  }
}

/** Marks each cell or word that is only partly in view, unless it is too wide to be wholly in view at any position. */
function markClippedCells(regions: HTMLElement[]): void {
  const states = regions.flatMap((region) => {
    const cells = [...region.querySelectorAll(`${CELL_SELECTOR}, .word`)];
    const left = region.getBoundingClientRect().left + region.clientLeft;
    const cover = region.matches(".sticky") ? region.querySelector("td, th")?.getBoundingClientRect() : undefined;
    return cells.map((cell) => {
      const isCovered = (box: DOMRect): boolean =>
        !!cover && cell.matches("tr > * + *") && measureOverlap(box, cover) > EDGE_TOLERANCE_PX;
      const isOutside = (box: DOMRect): boolean =>
        Math.max(left - box.left, box.right - left - region.clientWidth) > EDGE_TOLERANCE_PX;
      const maxWidth = region.clientWidth - (cell.querySelector(".word") ? SCROLL_STEP_PX : 0);
      const boxes = [...cell.getClientRects()].filter((box) => box.width <= maxWidth);
      return { cell, isClipped: boxes.some((box) => isOutside(box) || isCovered(box)) };
    });
  });
  for (const { cell, isClipped } of states) cell.classList.toggle("clipped", isClipped);
}

function measureOverlap(first: DOMRect, second: DOMRect): number {
  return Math.min(first.right, second.right) - Math.max(first.left, second.left);
}
