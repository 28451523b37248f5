// Reads how the page, and the browser by itself, draw the numbered words of an HTML record.

import type { RendererTab } from "./renderer.js";

const DESKTOP_WIDTH = 800;

export interface DrawnWord {
  /** A letter and three digits, or `notice` for a notice and `icon` for a drawing. */
  text: string;
  isVisible: boolean;
  isFramed: boolean;
  /** The distance by which its text node extends past an edge of its cell, or else of the record. */
  overflow: number;
  left: number;
  middle: number;
  height: number;
  fontSize: number;
  /** The colours, emphasis and lines that a reader sees. */
  appearance: string;
  /** The borders of the elements around the word, without those of tables. */
  borders: string;
  /** The borders of its cell. */
  cellBorders: string;
  /** These are -1 outside a table. */
  tableIndex: number;
  cellIndex: number;
  spansRows: boolean;
  cellBox: { left: number; right: number; top: number; bottom: number } | null;
}

/** Runs in the browser. It is a string because the test loader adds a helper to each named function. */
const READ_WORDS_SOURCE = `(root) => {
  const getStyle = (element) => root.ownerDocument.defaultView.getComputedStyle(element);
  const [tables, cells] = ["table", "td, th"].map((selector) => [...root.querySelectorAll(selector)]);
  const describeBorders = (element) => ["Top", "Right", "Bottom", "Left"].map((side) => {
    const style = getStyle(element);
    return style["border" + side + "Style"] === "none" ? "" : side + style["border" + side + "Style"] + style["border" + side + "Color"];
  }).join("");
  const measureOverflow = (node) => {
    const range = root.ownerDocument.createRange();
    range.selectNodeContents(node);
    const bounds = (node.parentElement.closest("td, th") ?? root).getBoundingClientRect();
    const box = range.getBoundingClientRect();
    // Spaced rows scroll towards their end.
    const rightOverflow = node.parentElement.closest(".columns") ? 0 : box.right - bounds.right;
    return Math.max(bounds.left - box.left, rightOverflow);
  };
  const readWord = (text, element, box, overflow = 0) => {
    const ancestors = [];
    for (let parent = element; parent !== root.parentElement; parent = parent.parentElement) ancestors.push(parent);
    const [style, styles, cell] = [getStyle(element), ancestors.map(getStyle), element.closest("td, th")];
    const background = styles.map((style) => style.backgroundColor).find((color) => !color.startsWith("rgba"));
    const lines = styles.map((style) => style.textDecorationLine).join();
    const isPlain = root.matches(".tpir-record") && !element.closest(".paper");
    return {
      text,
      isVisible: box.width > 0 && style.visibility === "visible" && (!cell || cell.offsetWidth > 0),
      isFramed: styles.some((style) => style.outlineStyle === "dotted"),
      overflow,
      left: box.left,
      middle: box.top + box.height / 2,
      height: box.height,
      fontSize: parseFloat(style.fontSize),
      appearance: [
        isPlain && style.color === getStyle(root).color ? "rgb(0, 0, 0)" : style.color,
        (!isPlain && background) || "rgb(255, 255, 255)",
        style.fontWeight,
        style.fontStyle,
        ...["underline", "line-through"].filter((line) => lines.includes(line)),
      ].join(" "),
      borders: ancestors.filter((parent) => !parent.matches("table, td, th, .table, .columns"))
        .map((parent) => describeBorders(parent).replaceAll(isPlain ? getStyle(root).color : "none", "rgb(0, 0, 0)")).join(""),
      cellBorders: cell ? describeBorders(cell).replace(/rgba?\\(.*?\\)/g, "") : "",
      tableIndex: tables.indexOf(element.closest("table")),
      cellIndex: cells.indexOf(cell),
      spansRows: cell?.rowSpan > 1,
      cellBox: cell && cell.getBoundingClientRect().toJSON(),
    };
  };
  const words = [];
  let previousNode;
  const walker = root.ownerDocument.createTreeWalker(root, NodeFilter.SHOW_TEXT | NodeFilter.SHOW_ELEMENT);
  for (let node = walker.nextNode(); node; node = walker.nextNode()) {
    if (node.matches?.("svg, .omitted")) {
      words.push(readWord(node.matches("svg") ? "icon" : "notice", node, node.getBoundingClientRect()));
    }
    for (const { 0: digits, index } of node.data?.matchAll(/\\d{3}/g) ?? []) {
      // The page may put the digits in an element of their own.
      const [letterNode, offset] = index > 0 ? [node, index - 1] : [previousNode, previousNode.length - 1];
      const range = root.ownerDocument.createRange();
      range.setStart(letterNode, offset);
      range.setEnd(letterNode, offset + 1);
      words.push(readWord(range + digits, letterNode.parentElement, range.getBoundingClientRect(), measureOverflow(node)));
    }
    if (node.data) previousNode = node;
  }
  return words;
}`;

/** The reference has no URL, so that every request is one of the page. */
export async function readOriginalWords(tab: RendererTab, html: string): Promise<DrawnWord[]> {
  const source = html.replace(/^(?:<!doctype html>)?/, "<!doctype html>").replace(/url\(.*?\)/g, "url()");
  return (await tab.reader.page.evaluate(`(async () => {
    const frame = Object.assign(document.createElement("iframe"), { srcdoc: ${JSON.stringify(source)} });
    frame.style.cssText = "position: absolute; top: 0; border: 0; width: ${DESKTOP_WIDTH}px; height: 9000px; color-scheme: light";
    await new Promise((resolve) => (frame.onload = resolve, document.body.append(frame)));
    const words = (${READ_WORDS_SOURCE})(frame.contentDocument.body);
    frame.remove();
    return words;
  })()`)) as DrawnWord[];
}

export async function readPageWords(tab: RendererTab, html: string, width: number): Promise<DrawnWord[]> {
  await tab.drawRecord({ value: html, format: "html" }, width);
  return (await tab.reader.page.evaluate(
    `(${READ_WORDS_SOURCE})(document.querySelector(".tpir-record"))`,
  )) as DrawnWord[];
}
