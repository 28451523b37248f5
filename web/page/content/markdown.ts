// Builds elements from a Markdown syntax tree. Guides are often plain text, so syntax that could change the meaning
// of a dose stays as it was written: `> 38 °C`, `2*3*4`, `# of doses`. So do raw HTML and all other unlisted syntax.

import type { ListItem, Nodes, Parents, Root, Table, TableRow } from "mdast";
import { fromMarkdown } from "mdast-util-from-markdown";
import { gfmTableFromMarkdown } from "mdast-util-gfm-table";
import { gfmTable } from "micromark-extension-gfm-table";
import { createElement } from "../dom.js";
import { createLink } from "../link-dialog.js";
import { formatMessage } from "../localization.js";

/** Deeper content is shown as source text. */
export const MAX_NESTING_DEPTH = 16;
/** The page's title is `h1` and the guide's is `h2`. */
const HEADING_TAGS = ["h3", "h4", "h5", "h6"] as const;
const DISABLED_CONSTRUCTS = ["blockQuote", "codeFenced", "codeIndented", "definition", "htmlFlow", "htmlText"];
/** The parser's time grows quadratically with the lists that one line opens: 8,000 of them take 45 s. */
const EXCESSIVE_NESTING_PATTERN = /^(?![-* \t]*$)(?:[ \t]*(?:[-+*]|\d{1,9}[.)])[ \t]){17}/m;

export function renderMarkdown(text: string): HTMLElement {
  const source = restoreParagraphs(text);
  if (EXCESSIVE_NESTING_PATTERN.test(source)) return createElement("p", {}, [text]);
  const root = fromMarkdown(source, {
    extensions: [gfmTable(), { disable: { null: DISABLED_CONSTRUCTS } }],
    mdastExtensions: [gfmTableFromMarkdown()],
  });
  return createElement("div", {}, new Renderer(source, root).renderChildren(root, 0));
}

/** Text exported from markup often has runs of spaces, instead of line breaks, between its paragraphs. */
export function restoreParagraphs(text: string): string {
  return text.trimEnd().includes("\n") ? text : text.replaceAll(/ {3,}/g, "\n\n");
}

class Renderer {
  readonly #source: string;
  /** The heading depths in use, ascending. Mapping by index leaves no gap in the levels. */
  readonly #headingDepths: number[];
  #tableCount = 0;

  constructor(source: string, root: Root) {
    this.#source = source;
    const depths = root.children.flatMap((node) => (node.type === "heading" ? [node.depth] : []));
    this.#headingDepths = [...new Set(depths)].sort();
  }

  renderChildren(parent: Parents, depth: number): (Node | string)[] {
    const hasBlockChildren = parent.type === "root" || parent.type === "listItem";
    return parent.children.map((node) => {
      const rendered = depth < MAX_NESTING_DEPTH ? this.#renderNode(node, depth + 1) : undefined;
      return rendered ?? (hasBlockChildren ? createElement("p", {}, [this.#getSource(node)]) : this.#getSource(node));
    });
  }

  /** Returns `undefined` for a node that stays as it was written. */
  #renderNode(node: Nodes, depth: number): Node | string | undefined {
    switch (node.type) {
      case "text":
        return node.value;
      case "break":
        return "\n";
      case "inlineCode":
        return createElement("code", {}, [node.value]);
      case "strong":
      case "emphasis":
        if (this.#isInsideWord(node)) return undefined;
        // Two footnote marks in different sentences also parse as emphasis.
        if (node.type === "emphasis" && /[.!?]\s|\n| {3}/.test(this.#getSource(node))) return undefined;
        return createElement(node.type === "strong" ? "strong" : "em", {}, this.renderChildren(node, depth));
      case "link":
        return createLink(node.url, node.children.length > 0 ? this.renderChildren(node, depth) : [node.url]);
      case "image":
        return createLink(node.url, [node.alt || node.url]);
      case "paragraph":
        return createElement("p", {}, this.renderChildren(node, depth));
      case "heading": {
        if (node.children.length === 0 || /^#\s+of\s/.test(this.#getSource(node))) return undefined;
        const tag = HEADING_TAGS[this.#headingDepths.indexOf(node.depth)] ?? "h6";
        return createElement(tag, {}, this.renderChildren(node, depth));
      }
      case "thematicBreak":
        return createElement("hr");
      case "list":
        return createElement(
          node.ordered ? "ol" : "ul",
          {},
          node.children.map((item) => this.#renderListItem(item, depth)),
        );
      case "table":
        return this.#renderTable(node, depth);
      default:
        return undefined;
    }
  }

  #renderListItem(item: ListItem, depth: number): HTMLElement {
    const element = createElement("li", { dir: "auto" }, this.renderChildren(item, depth));
    // Markdown would renumber the items.
    const writtenNumber = /^\d+/.exec(this.#getSource(item))?.[0];
    if (writtenNumber) element.value = Number(writtenNumber);
    return element;
  }

  /** Unlike other renderers, this keeps the cells of a row that has more of them than the header. */
  #renderTable(table: Table, depth: number): HTMLElement {
    const renderRow = (row: TableRow, rowIndex: number): HTMLElement => {
      const cells = row.children.map((cell, index) =>
        createElement(
          rowIndex === 0 ? "th" : "td",
          { className: table.align?.[index] ?? "" },
          this.renderChildren(cell, depth),
        ),
      );
      return createElement("tr", {}, cells);
    };
    const rows = table.children.map(renderRow);
    const sections = [createElement("thead", {}, rows.slice(0, 1)), createElement("tbody", {}, rows.slice(1))];
    // A wide table scrolls by itself, also with the keyboard.
    const region = createElement("section", { className: "table", dir: "auto", tabIndex: 0 }, [
      createElement("table", {}, sections),
    ]);
    region.setAttribute("aria-label", formatMessage("tableLabel", { position: ++this.#tableCount }));
    return region;
  }

  #getSource(node: Nodes): string {
    return this.#source.slice(node.position?.start.offset, node.position?.end.offset);
  }

  /** Letters without case are excluded, because Chinese and Japanese have no spaces between words. */
  #isInsideWord({ position }: Nodes): boolean {
    const before = this.#source.charAt((position?.start.offset ?? 0) - 1);
    const after = this.#source.charAt(position?.end.offset ?? -1);
    return /[\p{N}\p{Ll}\p{Lu}]/u.test(before) || /\p{N}/u.test(after);
  }
}
