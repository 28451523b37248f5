// Fits tables and fixed-width text to the screen. Scrolling is the last resort, because it cuts a value at the edge of
// the screen, where `1000 mg` reads as `100`.

import { createElement } from "./elements.js";
import type { RendererMessages } from "./options.js";
import { renderFields } from "./table.js";

/** The least size of a fixed-width font, as a fraction of its normal one. */
const MIN_FONT_SCALE = 0.75;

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
    return { region, table };
  });
  const textBlocks = [...root.querySelectorAll<HTMLElement>(".columns")];
  const scrollableBlocks = [...regions.map(({ region }) => region), ...textBlocks];
  if (scrollableBlocks.length === 0) return;
  // Each step reads all widths before it changes any, so that the browser computes the layout once.
  const fitBlocks = (): void => {
    for (const notice of root.querySelectorAll(".scroll-notice")) notice.remove();
    for (const block of scrollableBlocks) {
      block.removeAttribute("tabindex");
      block.style.removeProperty("--font-scale");
    }
    for (const { region, table } of regions) region.replaceChildren(table);
    for (const { region, table } of regions.filter(({ region }) => isOverflowing(region))) {
      region.replaceChildren(renderFields(table) ?? table);
    }
    const scales = textBlocks.map((block) =>
      isOverflowing(block) ? (0.97 * block.clientWidth) / block.scrollWidth : 1,
    );
    for (const [index, scale] of scales.entries()) {
      textBlocks[index]?.style.setProperty("--font-scale", String(Math.max(scale, MIN_FONT_SCALE)));
    }
    for (const block of scrollableBlocks.filter(isOverflowing)) {
      block.tabIndex = 0;
      block.before(createElement("p", { className: "scroll-notice", dir: "auto" }, [messages.scrollNotice]));
    }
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
