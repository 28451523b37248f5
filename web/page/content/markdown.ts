// Builds elements from a Markdown syntax tree. Guides are often plain text, so syntax that could change the meaning
// of a dose stays as it was written: `> 38 °C`, `2*3*4`, `# of doses`. So do raw HTML and all other unlisted syntax.

import type { Emphasis, Heading, Image, Link, List, ListItem, Nodes, Parents, Root, Strong, Table, Text } from "mdast";
import { fromMarkdown } from "mdast-util-from-markdown";
import { gfmTableFromMarkdown } from "mdast-util-gfm-table";
import { gfmTable } from "micromark-extension-gfm-table";
import { createElement } from "../dom.js";
import { createLink } from "../link-dialog.js";
import { isIntendedEmphasis } from "./emphasis.js";
import { linkPhoneNumbers, MAX_LABEL_LENGTH } from "./phone.js";
import { renderTable } from "./table.js";

/** Deeper content is shown as source text. */
export const MAX_NESTING_DEPTH = 16;
/** The page's title is `h1` and the guide's is `h2`. */
const HEADING_TAGS = ["h3", "h4", "h5", "h6"] as const;
const DISABLED_CONSTRUCTS = ["blockQuote", "codeFenced", "codeIndented", "definition", "htmlFlow", "htmlText"];
/** The parser's time grows quadratically with the lists that one line opens: 8,000 of them take 45 s. */
const EXCESSIVE_NESTING_PATTERN = /^(?![-* \t]*$)(?:[ \t]*(?:[-+*]|\d{1,9}[.)])[ \t]){17}/m;
/** The marker of such an item may be a sign or part of a value, or may not fit in the list's margin. */
const AMBIGUOUS_ITEM_PATTERN = /^(?:[-+*]\s+[*_`[(]*[.,]?\p{N}|\S+\s*$|\d{3}|0|\d+\))/u;
/** The margins of deeper lists would leave no width for their text. */
const MAX_MARGIN_DEPTH = 4;
/** Limits the header text that a table repeats when it is shown as labelled fields. */
const MAX_REPEATED_HEADER_LENGTH = 100_000;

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
  #isInsideLink = false;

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
        return this.#renderText(node);
      case "break":
        return "\n";
      case "inlineCode":
        return createElement("code", {}, [node.value]);
      case "strong":
      case "emphasis":
        return this.#renderEmphasis(node, depth);
      case "link":
      case "image":
        return this.#renderLink(node, depth);
      case "paragraph":
        return createElement("p", {}, this.renderChildren(node, depth));
      case "heading":
        return this.#renderHeading(node, depth);
      case "thematicBreak":
        return createElement("hr");
      case "list":
        return this.#renderList(node, depth);
      case "table":
        return this.#renderTable(node, depth);
      default:
        return undefined;
    }
  }

  #renderText({ value, position }: Text): Node | string {
    if (this.#isInsideLink) return value;
    const start = position?.start.offset ?? 0;
    const fragment = document.createDocumentFragment();
    fragment.append(...linkPhoneNumbers(value, this.#source.slice(Math.max(0, start - MAX_LABEL_LENGTH), start)));
    return fragment;
  }

  #renderEmphasis(node: Emphasis | Strong, depth: number): HTMLElement | undefined {
    const [start, end] = [node.position?.start.offset ?? 0, node.position?.end.offset ?? 0];
    const delimiterLength = node.type === "strong" ? 2 : 1;
    const context = {
      before: this.#source.slice(Math.max(0, start - 2), start),
      content: this.#source.slice(start + delimiterLength, end - delimiterLength),
      after: this.#source.slice(end, end + 2),
    };
    if (!isIntendedEmphasis(node.type, context)) return undefined;
    return createElement(node.type === "strong" ? "strong" : "em", {}, this.renderChildren(node, depth));
  }

  #renderLink(node: Link | Image, depth: number): HTMLElement | undefined {
    let content: (Node | string)[] = [(node.type === "image" && node.alt) || node.url];
    if (node.type === "link" && node.children.length > 0) {
      this.#isInsideLink = true;
      content = this.renderChildren(node, depth);
      this.#isInsideLink = false;
    }
    return createLink(node.url, node.title ? [...content, ` (${node.title})`] : content);
  }

  #renderHeading(heading: Heading, depth: number): HTMLElement | undefined {
    const source = this.#getSource(heading);
    if (heading.children.length === 0 || /^#\s+of\s/.test(source)) return undefined;
    const content = this.renderChildren(heading, depth);
    // An underline of one or two characters is a sign, such as a negative result.
    const sign = /[\r\n][ \t]*([-=]{1,2})[ \t]*$/.exec(source)?.[1];
    if (sign) return createElement("p", {}, [...content, `\n${sign}`]);
    return createElement(HEADING_TAGS[this.#headingDepths.indexOf(heading.depth)] ?? "h6", {}, content);
  }

  /** All items have the same kind of marker: beside bullets, a hyphen would read as a minus sign. */
  #renderList(list: List, depth: number): HTMLElement {
    const hasTextMarkers =
      depth > MAX_MARGIN_DEPTH || list.children.some((item) => AMBIGUOUS_ITEM_PATTERN.test(this.#getSource(item)));
    const items = list.children.map((item) => this.#renderListItem(item, hasTextMarkers, depth));
    return createElement(list.ordered ? "ol" : "ul", { className: hasTextMarkers ? "text-markers" : "" }, items);
  }

  #renderListItem(item: ListItem, hasTextMarker: boolean, depth: number): HTMLElement {
    const element = createElement("li", { dir: "auto" }, this.renderChildren(item, depth));
    const marker = /^\S+/.exec(this.#getSource(item))?.[0] ?? "";
    if (hasTextMarker) {
      if (element.firstElementChild?.tagName !== "P") element.prepend(createElement("p"));
      element.firstElementChild?.prepend(`${marker} `);
    } else if (/^\d/.test(marker)) {
      // Markdown would renumber the items.
      element.value = Number.parseInt(marker, 10);
    } else if (marker !== "*") {
      element.className = marker === "+" ? "plus" : "minus";
    }
    return element;
  }

  /** Unlike other renderers, this keeps the cells of a row that has more of them than the header. */
  #renderTable(table: Table, depth: number): HTMLElement | undefined {
    const headerLength = this.#getSource(table.children[0] ?? table).length;
    if (headerLength * table.children.length > MAX_REPEATED_HEADER_LENGTH) return undefined;
    const rows = table.children.map((row) =>
      row.children.map((cell, index) => ({
        alignment: table.align?.[index] ?? "",
        renderContent: () => this.renderChildren(cell, depth),
      })),
    );
    return renderTable(rows, ++this.#tableCount);
  }

  #getSource(node: Nodes): string {
    return this.#source.slice(node.position?.start.offset, node.position?.end.offset);
  }
}
