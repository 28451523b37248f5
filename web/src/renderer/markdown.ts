// Converts Markdown to HTML: CommonMark with GitHub's tables, strikethrough, task lists, footnotes, alerts and bare URLs.
// It departs from them only where they would drop or change a part of a dose. html.ts sanitizes the result.

import createParser, { type StateBlock, type StateInline, type Token } from "markdown-it";
import addFootnotes from "markdown-it-footnote";
import { addDefinitionRules } from "./definitions.js";
import { removeFrontMatter } from "./front-matter.js";
import { escapeLiteralTags } from "./literal-tags.js";
import type { RendererMessages } from "./options.js";

const ALERT_PATTERN = /^\[!(note|tip|important|warning|caution)\][ \t]*(?:\n|$)/i;
const TASK_PATTERN = /^\[([ xX])\][ \t\n]+(?=\S)/;
/** The parser drops what is nested over 100 levels deep. A phone has no width for even this many. */
const MAX_NESTING_LEVEL = 32;

const parser = createParser({ html: true, linkify: true }).use(addFootnotes).disable("footnote_inline");
const parseTable = createParser("zero").enable("table").block.ruler.getRules("")[0];
parser.linkify.set({ fuzzyLink: false }).add("//", null).add("ftp:", null);
// The sanitizer and links.ts decide which destinations are allowed.
parser.validateLink = () => true;
parser.inline.ruler.before("backticks", "literal_delimiter", parseLiteralDelimiter);
parser.block.ruler.at("table", parseTableWithSurplusCells, { alt: ["paragraph", "reference"] });
parser.use(addDefinitionRules);
parser.core.ruler.before("inline", "markers", ({ tokens, env }) =>
  convertMarkers(tokens, env.messages as RendererMessages),
);
parser.renderer.rules.footnote_block_open = () => '<section class="footnotes"><ol>';
// GitHub gives every reference to a footnote the same number.
parser.renderer.rules.footnote_caption = (tokens, index) => `[${Number(tokens[index]?.meta?.id) + 1}]`;

/** Returns `undefined` if `source` is nested too deeply. */
export function convertMarkdown(source: string, messages: RendererMessages): string | undefined {
  const environment = { messages };
  const tokens = parser.parse(removeFrontMatter(source), environment);
  if (tokens.some((token) => token.level > MAX_NESTING_LEVEL)) return undefined;
  for (const token of tokens) {
    if (token.children) restoreDelimitersBetweenDigits(token.children);
    // The language of a code block would become a class.
    if (token.type === "fence") token.info = "";
    if (token.type === "list_item_open" && token.info) {
      token.attrSet("value", token.info);
      if (token.markup === ")" || /^0./.test(token.info)) token.attrSet("data-marker", token.info + token.markup);
    }
    // The page's policy forbids `style` attributes.
    const alignment = /^text-align:(\w+)/.exec(String(token.attrGet("style")))?.[1];
    if (alignment) token.attrs = [["align", alignment]];
  }
  escapeLiteralTags(tokens);
  // The `body` tag keeps leading elements out of the head, as in a fragment.
  return `<body>${parser.renderer.render(tokens, parser.options, environment)}`;
}

/**
 * Makes the delimiters of `2*5 ml`, `2*weight` and `5 mg*3` text, so that they pair with no other delimiter. GitHub
 * also reads `~~~` as text. `~~` always stays a delimiter, or its partner would strike out other text.
 */
function parseLiteralDelimiter(state: StateInline, isSilent: boolean): boolean {
  const previous = state.src.charAt(state.pos - 1);
  const pattern = /\p{N}/u.test(previous)
    ? /^(?:[*_`]{1,8}(?=\p{N})|\*(?=[\p{LC}(])|~{3,})/u
    : /[\p{L}%]/u.test(previous)
      ? /^(?:\*(?=\p{N})|~{3,})/u
      : /^~{3,}/;
  const delimiter = pattern.exec(state.src.slice(state.pos, state.posMax))?.[0];
  if (!delimiter) return false;
  if (!isSilent) state.pending += delimiter;
  state.pos += delimiter.length;
  return true;
}

/** Returns the `~~` delimiters that could be the sign of a range, as in `5mg~~10mg`. */
function findRangeSigns(tokens: Token[]): Set<Token> {
  const isRangeSign = (token: Token, index: number): boolean =>
    token.tag === "s" &&
    /[\p{L}\p{N}%]$/u.test(tokens[index - 1]?.content.slice(-2) ?? "") &&
    /^\p{N}/u.test(tokens[index + 1]?.content ?? "");
  return new Set(tokens.filter(isRangeSign));
}

/**
 * Shows both delimiters of a pair if hiding one would join two digits, as in `2[5](tel:5)`, or if both could be the sign
 * of a range. One such sign is enough if the text has a `~~` without a partner.
 */
function restoreDelimitersBetweenDigits(tokens: Token[]): void {
  const visibleDelimiters = new Set<Token>();
  const openers: Token[] = [];
  const pairs: [Token, Token][] = [];
  /** The delimiters since the last character, if that is a digit. */
  let pendingDelimiters: Token[] | undefined;
  for (const token of tokens) {
    if (token.nesting === 1) openers.push(token);
    if (token.nesting === -1) pairs.push([openers.pop() ?? token, token]);
    if (token.nesting !== 0 || token.type === "code_inline") pendingDelimiters?.push(token);
    if (token.nesting !== 0 || (token.type === "text" && !token.content)) continue;
    if (token.children) restoreDelimitersBetweenDigits(token.children);
    const text = token.type === "text" || token.type === "code_inline" ? token.content : "";
    if (/^\p{N}/u.test(text)) for (const delimiter of pendingDelimiters ?? []) visibleDelimiters.add(delimiter);
    pendingDelimiters = /\p{N}$/u.test(text.slice(-2)) ? (token.type === "code_inline" ? [token] : []) : undefined;
  }
  const convertToText = (token: Token, content: string): Token => Object.assign(token, { type: "text", content });
  const rangeSigns = findRangeSigns(tokens);
  const minSignCount = tokens.some(({ type, content }) => type === "text" && content.includes("~~")) ? 1 : 2;
  for (const [opener, closer] of pairs) {
    const isRange = Number(rangeSigns.has(opener)) + Number(rangeSigns.has(closer)) >= minSignCount;
    if (!isRange && !visibleDelimiters.has(opener) && !visibleDelimiters.has(closer)) continue;
    convertToText(opener, opener.tag === "a" ? "[" : opener.markup);
    convertToText(closer, opener.tag === "a" ? `](${opener.attrGet("href")})` : closer.markup);
  }
  for (const token of visibleDelimiters) {
    if (token.type === "code_inline") convertToText(token, token.markup + token.content + token.markup);
  }
}

/** GitHub drops the cells of a row that has more of them than the header. This keeps them, without a heading. */
function parseTableWithSurplusCells(state: StateBlock, startLine: number, endLine: number, isSilent: boolean): boolean {
  const tokenCount = state.tokens.length;
  if (!parseTable?.(state, startLine, endLine, isSilent)) return false;
  let cells: string[] = [];
  for (const token of state.tokens.splice(tokenCount)) {
    if (token.type === "tr_open") {
      const line = token.map?.[0] ?? 0;
      const text = state.src.slice((state.bMarks[line] ?? 0) + (state.tShift[line] ?? 0), state.eMarks[line]).trim();
      cells = Array.from(text.replace(/^\|/, "").matchAll(/((?:\\\||[^|])*)\|?/g), ([, cell = ""]) => cell.trim());
    }
    if (token.type === "inline") cells.shift();
    for (const cell of token.type === "tr_close" ? cells.filter(Boolean) : []) {
      state.push("td_open", "td", 1);
      Object.assign(state.push("inline", "", 0), { content: cell.replaceAll("\\|", "|"), children: [] });
      state.push("td_close", "td", -1);
    }
    state.tokens.push(token);
  }
  return true;
}

/** Converts the markers at the start of an alert and of a task. It runs before the inline parser. */
function convertMarkers(tokens: Token[], messages: RendererMessages): void {
  for (const [index, token] of tokens.entries()) {
    const [container, paragraph] = [tokens[index - 2], tokens[index - 1]];
    if (token.type !== "inline" || paragraph?.type !== "paragraph_open") continue;
    if (container?.type === "list_item_open") {
      token.content = token.content.replace(TASK_PATTERN, (_, state: string) => {
        return `<span class="${state === " " ? "task" : "task done"}"></span> `;
      });
    }
    if (container?.type !== "blockquote_open") continue;
    token.content = token.content.replace(ALERT_PATTERN, (_, name: string) => {
      const kind = name.toLowerCase();
      container.attrSet("class", `callout-${kind}`);
      const title = messages[`alert${kind.charAt(0).toUpperCase()}${kind.slice(1)}` as keyof RendererMessages];
      return `<bdi class="callout-title">${title.replace(/[!-/:-@[-`{-~]/g, "\\$&")}</bdi> `;
    });
  }
}
