// Markdown draws no definition of a link, and a footnote only if something refers to it. These rules keep the text of
// each definition that could be a part of the guide, such as `[Adults]: 500mg`.

import createParser, { type StateBlock, type StateCore, type StateInline, type Token } from "markdown-it";

type Parser = ReturnType<typeof createParser>;

/** The state of one document. */
interface Definitions {
  /** The labels in square brackets that are not those of definitions. Some are in code or HTML, and refer to nothing. */
  mentionedLabels: Set<string>;
  /** The destinations of images, and of links in the forms `[text][label]` and `[label][]`, which no prose has. */
  declaredDestinations: Set<unknown>;
  /** The number of each footnote by its label with a leading colon, or -1 if nothing refers to it. */
  footnoteNumbers: Record<string, number>;
}

/** A URL, a path, a fragment, or the empty destination of the comment `[//]: <>`. */
const URL_PATTERN = /^(?:[a-z][a-z\d+.-]*:\/|(?:data|geo|mailto|sms|tel):|\.{0,2}\/|#|$)/i;

const parseReference = createParser("zero").enable("reference").block.ruler.getRules("")[0];
const parseLink = createParser("zero").enable("link").inline.ruler.getRules("")[1];
const { normalizeReference } = createParser("zero").utils;

export function addDefinitionRules(parser: Parser): void {
  parser.core.ruler.before("block", "definition_state", createState);
  parser.block.ruler.at("reference", parseLinkDefinition);
  parser.core.ruler.after("block", "repeated_footnotes", disableRepeatedFootnotes);
  parser.inline.ruler.at("link", parseAndRecordLink);
  parser.core.ruler.before("footnote_tail", "declared_links", hideDeclaredLinkDefinitions);
  parser.core.ruler.before("footnote_tail", "unused_footnotes", showUnusedFootnotes);
}

function getDefinitions(state: StateBlock | StateCore | StateInline): Definitions {
  return state.env.definitions as Definitions;
}

function createState({ src, env }: StateCore): void {
  const matches = src.matchAll(/\[((?:\\.|[^[\]\\]){1,999})\](?!:)/g);
  const mentionedLabels = new Set(Array.from(matches, ([, label = ""]) => normalizeReference(label)));
  // GitHub compares the labels of footnotes in any case, and the plug-in would not.
  const footnoteNumbers = new Proxy<Record<string, number>>(
    {},
    {
      get: (numbers, key) => numbers[normalizeReference(String(key))],
      set: (numbers, key, number) => Reflect.set(numbers, normalizeReference(String(key)), number),
    },
  );
  env.definitions = { mentionedLabels, declaredDestinations: new Set(), footnoteNumbers } satisfies Definitions;
  env.footnotes = { refs: footnoteNumbers };
}

/** A definition without a URL also becomes a paragraph. */
function parseLinkDefinition(state: StateBlock, startLine: number, endLine: number, isSilent: boolean): boolean {
  const references = state.env.references ?? {};
  state.env.references = {};
  const isDefinition = !!parseReference?.(state, startLine, endLine, isSilent);
  const [label, reference] = Object.entries(state.env.references)[0] ?? [];
  state.env.references = references;
  if (!label || !reference) return isDefinition;
  const hasUrl = URL_PATTERN.test(reference.href);
  if (hasUrl || getDefinitions(state).mentionedLabels.has(label)) references[label] ??= reference;
  if (hasUrl) return true;
  // The backslash keeps the label from being a link.
  const content = `\\${state.getLines(startLine, state.line, state.blkIndent, false).trim()}`;
  state.push("paragraph_open", "p", 1).meta = { destination: reference.href };
  Object.assign(state.push("inline", "", 0), { content, children: [] });
  state.push("paragraph_close", "p", -1);
  return true;
}

function parseAndRecordLink(state: StateInline, isSilent: boolean): boolean {
  const [start, tokenCount] = [state.pos, state.tokens.length];
  if (!parseLink?.(state, isSilent)) return false;
  if (/\]\[[^[\]]*\]$/.test(state.src.slice(start, state.pos))) {
    const link = state.tokens.slice(tokenCount).find(({ type }) => type === "link_open");
    if (link) getDefinitions(state).declaredDestinations.add(link.attrGet("href"));
  }
  return true;
}

function hideDeclaredLinkDefinitions(state: StateCore): void {
  const { declaredDestinations } = getDefinitions(state);
  for (const token of state.tokens.flatMap(({ children }) => children ?? [])) {
    if (token.type === "image") declaredDestinations.add(token.attrGet("src"));
  }
  // A paragraph has three tokens.
  state.tokens = state.tokens.filter((_, index, tokens) =>
    [0, 1, 2].every((offset) => !declaredDestinations.has(tokens[index - offset]?.meta?.destination)),
  );
}

/** A reference to a label with several definitions could mean any of them, so it stays text, and so do they. */
function disableRepeatedFootnotes(state: StateCore): void {
  const labels = new Set<string>();
  for (const token of state.tokens.filter(({ type }) => type === "footnote_reference_open")) {
    const label = normalizeReference(String(token.meta?.label));
    if (labels.has(label)) Reflect.set(getDefinitions(state).footnoteNumbers, `:${label}`, undefined);
    labels.add(label);
  }
}

/** Leaves each footnote without a reference where it is defined, after its label. */
function showUnusedFootnotes(state: StateCore): void {
  const footnotes = (state.env.footnotes as { list?: { label: string }[] }).list ?? [];
  const unusedFlags: boolean[] = [];
  const tokens: Token[] = [];
  for (const token of state.tokens) {
    if (token.type === "footnote_reference_close" && unusedFlags.pop()) continue;
    if (token.type === "footnote_reference_open") {
      const label = String(token.meta?.label);
      const footnote = footnotes[getDefinitions(state).footnoteNumbers[`:${label}`] ?? -1];
      unusedFlags.push(!footnote);
      if (footnote) footnote.label = label;
      else Object.assign(token, { type: "text", nesting: 0, content: `[^${label}]: ` });
    }
    const startsFootnote = token.type === "paragraph_open" && tokens.at(-1)?.type === "text";
    tokens.splice(startsFootnote ? -1 : tokens.length, 0, token);
  }
  state.tokens = tokens;
}
