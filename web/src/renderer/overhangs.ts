// Keeps text that starts outside its block inside the record, or inside its cell. applied-styles.ts limits the offsets
// for a browser's own drawing. On the page a block may have another direction or less indentation, so these are measured.

import { INLINE_SELECTOR } from "./inline-text.js";

/** Allows for borders and rounding. */
const TOLERANCE_PX = 2;
/** With less space before its item, a list marker would be outside the record. */
const MIN_MARKER_CLEARANCE_PX = 12;
/** `formatLength` writes a negative length as `calc(-…)`. */
const NEGATIVE_OFFSET_SELECTOR = '[style*="calc(-"]';
const BLOCK_SELECTOR = `:is(${NEGATIVE_OFFSET_SELECTOR}, ${NEGATIVE_OFFSET_SELECTOR} *):not(${INLINE_SELECTOR}, br, img)`;
const MARGIN_PROPERTIES = ["margin-left", "margin-right", "margin-inline-start", "margin-inline-end"];

/** Removes each offset that puts text past an edge, and frames its block. Each step measures before it changes a style. */
export function removeOverhangs(root: HTMLElement): void {
  const listDisplayed = (selector: string): HTMLElement[] =>
    [...root.querySelectorAll<HTMLElement>(selector)].filter((element) => element.offsetHeight > 0);
  const blocks = listDisplayed(BLOCK_SELECTOR);
  for (const block of blocks.filter((block) => Math.min(...measureClearances(block)) < -TOLERANCE_PX)) {
    for (const name of MARGIN_PROPERTIES) {
      if (block.style.getPropertyValue(name).startsWith("calc(-")) removeOffset(block, name);
    }
  }
  const hangingBlocks = blocks.filter((block) => {
    const indent = Number.parseFloat(getComputedStyle(block).textIndent);
    return indent < 0 && measureStartClearance(block) + indent < -TOLERANCE_PX;
  });
  for (const block of hangingBlocks) removeOffset(block, "text-indent");
  const items = listDisplayed(".markup li[style], .authored li[dir=rtl]").filter(
    (item) => measureStartClearance(item) < MIN_MARKER_CLEARANCE_PX,
  );
  for (const item of items) item.style.listStylePosition = "inside";
}

function removeOffset(block: HTMLElement, name: string): void {
  block.style.setProperty(name, "0");
  block.dataset.unstyled ??= name;
}

/** Returns the distances of `block` from the left and the right edge of its cell, or else of the record. */
function measureClearances(block: HTMLElement): [number, number] {
  const box = block.getBoundingClientRect();
  const bounds = block.closest("td, th, caption, .tpir-record")?.getBoundingClientRect() ?? box;
  return [box.left - bounds.left, bounds.right - box.right];
}

/** Returns the distance of the content of `block` from the edge at which its lines start. */
function measureStartClearance(block: HTMLElement): number {
  const { direction, paddingInlineStart } = getComputedStyle(block);
  return measureClearances(block)[direction === "rtl" ? 1 : 0] + Number.parseFloat(paddingInlineStart);
}
