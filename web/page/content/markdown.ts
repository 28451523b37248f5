// Builds elements from a Markdown syntax tree. Guides are often plain text, so syntax that could change the meaning
// of a dose stays as it was written: `> 38 °C`, `2*3*4`, `# of doses`. So do raw HTML and all other unlisted syntax.

import type {
  Emphasis,
  Heading,
  InlineCode,
  Link,
  List,
  ListItem,
  Nodes,
  Paragraph,
  Parents,
  Root,
  Strong,
  Table,
  Text,
} from "mdast";
import { fromMarkdown } from "mdast-util-from-markdown";
import { gfmTableFromMarkdown } from "mdast-util-gfm-table";
import { gfmTable } from "micromark-extension-gfm-table";
import { createElement, listTextNodes } from "../dom.js";
import { createLink, parseLinkUrl } from "../link-dialog.js";
import { normalizeLineSeparators } from "./characters.js";
import { renderColumns, renderDetachedRows } from "./columns.js";
import { collapseGaps } from "./detached-rows.js";
import { isIntendedEmphasis } from "./emphasis.js";
import { linkPhoneNumbers, MAX_LABEL_LENGTH } from "./phone.js";
import { splitBlocks } from "./plain-blocks.js";
import { MAX_REPEATED_HEADER_LENGTH, renderTable } from "./table.js";

/** Deeper content is shown as source text. */
export const MAX_NESTING_DEPTH = 16;
/** The page's title is `h1` and the guide's is `h2`. */
const HEADING_TAGS = ["h3", "h4", "h5", "h6"] as const;
/** The parser removes asterisks from the description of an image, so an image is parsed as `!` and a link. */
const DISABLED_CONSTRUCTS = [
  "labelStartImage",
  "blockQuote",
  "codeFenced",
  "codeIndented",
  "definition",
  "htmlFlow",
  "htmlText",
];
/** The parser's time grows quadratically with the lists that one line opens: 8,000 of them take 45 s. */
const EXCESSIVE_NESTING_PATTERN = /^(?![-* \t]*$)(?:[ \t]*(?:[-+*]|\d{1,9}[.)])[ \t]){17}/m;
/** The marker of such an item may be a sign or part of a value, or may not fit in the list's margin. */
const AMBIGUOUS_ITEM_PATTERN = /^(?:[-+*]\s+[*_`[(]*[.,]?\p{N}|\S+\s*$|\d{3}|0|\d+\))/u;
/** The margins of deeper lists would leave no width for their text. */
const MAX_MARGIN_DEPTH = 4;
const NUMBER_PATTERN = /\p{Nd}+(?:[.,]\p{Nd}+)*/gu;

/** What the Markdown blocks of one text share. */
interface Outline {
  /** The heading depths in use, ascending. Mapping by index leaves no gap in the levels. */
  headingDepths: number[];
  tableCount: number;
}

export function renderMarkdown(text: string): HTMLElement {
  const source = restoreParagraphs(text);
  if (EXCESSIVE_NESTING_PATTERN.test(source)) return createElement("p", {}, [text]);
  const blocks = splitBlocks(source);
  const roots = blocks.map((block) => (block.kind === "markdown" ? parseMarkdown(block.text) : undefined));
  const depths = roots
    .flatMap((root) => root?.children ?? [])
    .flatMap((node) => (node.type === "heading" ? [node.depth] : []));
  const outline = { headingDepths: [...new Set(depths)].sort(), tableCount: 0 };
  const children = blocks.flatMap((block, index) => {
    if (block.kind === "columns") return renderColumns(block.lines, block.hasGroups, ++outline.tableCount);
    if (block.kind === "detached") return renderDetachedRows(block.rows, block.firstColumnIndex);
    const root = roots[index];
    if (!root) return createElement("p", { className: "code" }, [block.text]);
    return new Renderer(block.text, outline).renderChildren(root, 0);
  });
  const container = createElement("div", {}, children);
  collapseGaps(container);
  return container;
}

/** Text exported from markup often has runs of spaces, instead of line breaks, between its paragraphs. */
export function restoreParagraphs(source: string): string {
  const text = normalizeLineSeparators(source);
  return text.trimEnd().includes("\n") ? text : text.replaceAll(/ {3,}/g, "\n\n");
}

function parseMarkdown(source: string): Root {
  return fromMarkdown(source, {
    extensions: [gfmTable(), { disable: { null: DISABLED_CONSTRUCTS } }],
    mdastExtensions: [gfmTableFromMarkdown()],
  });
}

class Renderer {
  readonly #source: string;
  readonly #outline: Outline;
  /** The start of each link that will be shown as one. */
  readonly #linkOffsets = new Set<number | undefined>();
  #isInsideLink = false;
  /** The end of the paragraph, heading or cell that is being rendered. */
  #inlineEndOffset = 0;

  constructor(source: string, outline: Outline) {
    this.#source = source;
    this.#outline = outline;
  }

  renderChildren(parent: Parents, depth: number): (Node | string)[] {
    const hasBlockChildren = parent.type === "root" || parent.type === "listItem";
    for (const node of parent.children) {
      if (node.type === "link" && parseLinkUrl(node.url)) this.#linkOffsets.add(node.position?.start.offset);
    }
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
        return this.#renderCode(node);
      case "strong":
      case "emphasis":
        return this.#renderEmphasis(node, depth);
      case "link":
        return this.#renderLink(node, depth);
      case "paragraph":
        return this.#renderParagraph(node, depth);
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

  /** Returns the source if dropping the delimiters would join digits, as in `1[2](https://example.org)`. */
  #renderInlineContent(parent: Parents, depth: number): (Node | string)[] {
    const start = parent.children[0]?.position?.start.offset ?? 0;
    this.#inlineEndOffset = parent.children.at(-1)?.position?.end.offset ?? 0;
    const source = this.#source.slice(start, this.#inlineEndOffset);
    const content = this.renderChildren(parent, depth);
    const text = content.map((node) => (typeof node === "string" ? node : node.textContent)).join("");
    // An escaped separator is still a separator.
    const sourceNumbers = new Set(source.replace(/\\(?=[.,])/g, "").match(NUMBER_PATTERN));
    return (text.match(NUMBER_PATTERN) ?? []).every((number) => sourceNumbers.has(number)) ? content : [source];
  }

  /** Outside a list, each line gets back the indentation that the parser has removed. */
  #renderParagraph(paragraph: Paragraph, depth: number): HTMLElement {
    const element = createElement("p", {}, this.#renderInlineContent(paragraph, depth));
    if (depth > 1) return element;
    const { start, end } = paragraph.position ?? {};
    const source = this.#source.slice(this.#source.lastIndexOf("\n", start?.offset) + 1, end?.offset);
    const indentations = source.split("\n").map((line) => /^(?:\t|[ \t]{2})[ \t]*/.exec(line)?.[0] ?? "");
    if (!indentations.some(Boolean)) return element;
    let lineIndex = 0;
    for (const node of listTextNodes(element)) {
      node.data = node.data.replace(/\n[ \t]*/g, () => `\n${indentations[++lineIndex] ?? ""}`);
    }
    element.prepend(indentations[0] ?? "");
    return lineIndex + 1 === indentations.length ? element : createElement("p", {}, [source]);
  }

  #renderText({ value, position }: Text): Node | string {
    if (this.#isInsideLink) return value;
    const [start, end] = [position?.start.offset ?? 0, position?.end.offset ?? 0];
    const precedesImage =
      this.#linkOffsets.has(end) && /(?:^|[^\\])!$/.test(this.#source.slice(Math.max(0, end - 2), end));
    const precedingText = this.#source.slice(Math.max(0, start - MAX_LABEL_LENGTH), start);
    // Emphasis may divide a number.
    const followingText = this.#source
      .slice(end, Math.min(end + MAX_LABEL_LENGTH, this.#inlineEndOffset))
      .replace(/[*_]/g, "");
    const fragment = document.createDocumentFragment();
    fragment.append(...linkPhoneNumbers(precedesImage ? value.slice(0, -1) : value, precedingText, followingText));
    return fragment;
  }

  /** A backtick beside a letter or digit stands for an apostrophe. Code of several lines keeps its white space. */
  #renderCode({ value, position }: InlineCode): HTMLElement | undefined {
    const neighbours =
      this.#source.charAt((position?.start.offset ?? 0) - 1) + this.#source.charAt(position?.end.offset ?? 0);
    return value.includes("\n") || /[\p{L}\p{N}]/u.test(neighbours) ? undefined : createElement("code", {}, [value]);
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

  #renderLink(node: Link, depth: number): HTMLElement | undefined {
    let content: (Node | string)[] = [node.url];
    if (node.children.length > 0) {
      this.#isInsideLink = true;
      content = this.renderChildren(node, depth);
      this.#isInsideLink = false;
    }
    return createLink(node.url, node.title ? [...content, ` (${node.title})`] : content);
  }

  #renderHeading(heading: Heading, depth: number): HTMLElement | undefined {
    const source = this.#getSource(heading);
    if (heading.children.length === 0 || /^#\s+of\s/.test(source)) return undefined;
    const content = this.#renderInlineContent(heading, depth);
    // An underline of one or two characters is a sign, such as a negative result.
    const sign = /[\r\n][ \t]*([-=]{1,2})[ \t]*$/.exec(source)?.[1];
    if (sign) return createElement("p", {}, [...content, `\n${sign}`]);
    return createElement(HEADING_TAGS[this.#outline.headingDepths.indexOf(heading.depth)] ?? "h6", {}, content);
  }

  /** All items have the same kind of marker: beside bullets, a hyphen would read as a minus sign. */
  #renderList(list: List, depth: number): HTMLElement {
    const hasTextMarkers =
      depth > MAX_MARGIN_DEPTH || list.children.some((item) => AMBIGUOUS_ITEM_PATTERN.test(this.#getSource(item)));
    // The marker of a single item may be a sign.
    const hasBullets = !list.ordered && list.children.length > 1;
    const items = list.children.map((item) => this.#renderListItem(item, hasTextMarkers, hasBullets, depth));
    return createElement(list.ordered ? "ol" : "ul", { className: hasTextMarkers ? "text-markers" : "" }, items);
  }

  #renderListItem(item: ListItem, hasTextMarker: boolean, isBullet: boolean, depth: number): HTMLElement {
    const element = createElement("li", { dir: "auto" }, this.renderChildren(item, depth));
    const marker = /^\S+/.exec(this.#getSource(item))?.[0] ?? "";
    if (hasTextMarker) {
      if (element.firstElementChild?.tagName !== "P") element.prepend(createElement("p"));
      element.firstElementChild?.prepend(
        isBullet ? createElement("span", { className: "bullet" }, [marker]) : marker,
        " ",
      );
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
        renderContent: () => this.#renderInlineContent(cell, depth),
      })),
    );
    return renderTable(rows, ++this.#outline.tableCount, true);
  }

  #getSource(node: Nodes): string {
    return this.#source.slice(node.position?.start.offset, node.position?.end.offset);
  }
}
