// Seeded Markdown documents, and the outline by which two drawings of one are compared.

import { createItemPicker } from "./random.js";

/**
 * No fragment ends with a digit, so no delimiter comes between two digits. None starts with a tilde, beside which the
 * reference departs from CommonMark.
 */
const FRAGMENTS = [
  ...["Take", "2 tablets", "4 000 mg", "38 °C", "> 8 doses", "<5 mg", "- 25 °C", "(1 g)", "Do not crush.", "جرعة"],
  ...[
    "about ~5 ml",
    "2~3 days",
    "*",
    "**",
    "_",
    "`",
    "[",
    "]",
    "\\*",
    "&micro;g",
    "&amp;",
    "&notit;",
    "&#8805;",
    "#",
    "1)",
  ],
];
const INLINE_TEMPLATES = [
  ...[
    "@",
    "@",
    "@ @",
    "@ @",
    "@@",
    "**@**",
    "*@*",
    "_@_",
    "__@__",
    "***@***",
    "~~@~~",
    "`@`",
    "@\n@",
    "@  \n@",
    "@\\\n@",
  ],
  ...["[@](//example.org/a)", "[@](guide/fever)", "[@][leaflet]", "<tel:111>,", "@<sub>x</sub>"],
];

export function generateMarkdown(seed: number): string {
  const pickItem = createItemPicker(`markdown/${seed}`);
  const generateInline = (depth = 0): string =>
    depth > 1 ? pickItem(FRAGMENTS) : pickItem(INLINE_TEMPLATES).replaceAll("@", () => generateInline(depth + 1));
  const generateLine = (): string => generateInline().replaceAll(/\\?\n/g, " ");
  const prefixLines = (first: string, other: string, text: string): string =>
    first + text.replaceAll("\n", `\n${other}`);
  const generateList = (markers: string[], depth: number): string =>
    markers
      .map((marker) => prefixLines(marker, " ".repeat(marker.length), generateBlocks(depth + 1)))
      .join(pickItem(["\n", "\n\n"]));
  const generateRow = (): string => `| ${generateLine()} | ${generateLine()} |`;
  const generateBlock = (depth: number): string => {
    const leaves = [
      () => `Note ${generateInline()}${pickItem(["", " 5[^1]"])}`,
      () => `${generateInline()} ${generateInline()}`,
      () => `${pickItem(["#", "##", "####"])} ${generateLine()}`,
      () => `Title ${generateLine()}\n${pickItem(["===", "-"])}`,
      () => `\`\`\`\n${generateLine()}\n     Adults\t${generateLine()}\n\`\`\``,
      () => `${generateRow()}\n|${pickItem(["---", ":-:"])}|--:|\n${generateRow()}\n| Child |`,
      () => `- [${pickItem([" ", "x"])}] Task ${generateLine()}`,
      () => "***",
    ];
    const containers = [
      () => prefixLines("> ", "> ", generateBlocks(depth + 1)),
      () => generateList(Array(2).fill(pickItem(["- ", "* ", "+ "])), depth),
      () => generateList(pickItem([["1. ", "2. "], ["7) "]]), depth),
    ];
    return pickItem(depth < 2 ? [...leaves, ...containers, ...containers] : leaves)();
  };
  const generateBlocks = (depth: number): string =>
    Array.from({ length: depth === 0 ? 5 : pickItem([1, 1, 2]) }, () => generateBlock(depth)).join("\n\n");
  return `${generateBlocks(0)}\n\nAsk[^1]\n\n[leaflet]: https://example.org/leaflet\n\n[^1]: Ask first.\n`;
}

/**
 * The source of a function for the browser. It lists the structure and text below an element of either the page or the
 * reference implementation, with one notation for footnotes, tasks and code, and with headings by rank.
 */
export const OUTLINE_FUNCTION = String.raw`(root) => {
  const levels = [...new Set([...root.querySelectorAll(":is(h1, h2, h3, h4, h5, h6):not(.sr-only)")].map((h) => h.tagName))].sort();
  const outline = (node) => {
    if (node.nodeType !== Node.ELEMENT_NODE) return node.nodeType === Node.TEXT_NODE ? node.data : "";
    if (node.matches(".sr-only, .tpir-break, .scroll-notice, [data-footnote-backref], [data-destination^='#fnref']")) return "";
    if (node.matches(".footnote-ref, sup:has([data-footnote-ref])")) return "^" + node.textContent.replace(/\D/g, "");
    if (node.matches("input, .task")) return node.matches("[checked], .done") ? "☑" : "☐";
    if (node.matches("pre, .tpir-text")) return "«code " + encodeURI(node.textContent.replace(/\n+$/, "")) + "»";
    const content = [...node.childNodes].map(outline).join("");
    // The reference takes some lists in a block quote for loose, which changes only their spacing.
    if (node.matches("blockquote li > p")) return " " + content + " ";
    if (node.matches("div, section, span, body, a:not([href]), a[href='']")) return content;
    if (node.matches("a, code, del, em, s, strong, sub")) {
      const destination = node.dataset.destination ?? node.getAttribute("href") ?? "";
      return "‹" + node.localName.replace("del", "s") + decodeURI(destination) + ":" + content + "›";
    }
    const name = levels.includes(node.tagName) ? "h" + (node.dataset.rank ?? levels.indexOf(node.tagName)) : node.localName;
    return "«" + name + (node.getAttribute("align") ?? "") + (node.start ?? "") + " " + content + "»";
  };
  return outline(root).replace(/[ \t\n]+/g, " ").replace(/ ?([«»]) ?/g, "$1").trim();
}`;
