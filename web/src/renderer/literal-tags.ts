// Shows angle brackets in Markdown as text where reading them as a tag would drop words, as in `age <a year and weight >5 kg`.

import type { Token } from "markdown-it";
import { INLINE_SELECTOR } from "./inline-text.js";
import { OMITTED_TAGS } from "./sanitizer.js";

/** Each would take all text after it if its end tag were missing. */
const CONTAINER_TAGS = [
  ...OMITTED_TAGS.filter((tag) => tag !== "embed" && tag !== "input"),
  ...["datalist", "rp", "script", "style", "template"],
];
/** Captures the name of a start tag, and its attributes if none has a value. */
const START_TAG_PATTERN = /<([a-z][a-z\d]*)(?=[\s/>])(?=([^<>=]*>)?)/gi;
const BOOLEAN_ATTRIBUTE_PATTERN =
  /\b(?:checked|compact|controls|disabled|hidden|nowrap|open|popover|reversed|selected)\b/gi;

/**
 * Escapes each inline tag that names no element of HTML, each start tag with bare words for attributes, and each start
 * tag of an inline element or a container that no end tag follows.
 */
export function escapeLiteralTags(tokens: Token[]): void {
  const htmlTokens = tokens.flatMap((token) => token.children ?? token).filter(({ type }) => type.startsWith("html_"));
  const laterEndTags = new Set<string>();
  for (const token of htmlTokens.reverse()) {
    const lastEndOffsets = new Map<string, number>();
    for (const { 1: name = "", index } of token.content.matchAll(/<\/(\w+)/g))
      lastEndOffsets.set(name.toLowerCase(), index);
    if (token.type === "html_inline" && isUnknownTag(token.content)) token.type = "text";
    else {
      token.content = token.content.replace(START_TAG_PATTERN, (tag, name: string, words = "", offset: number) => {
        const key = name.toLowerCase();
        const isClosed = laterEndTags.has(key) || (lastEndOffsets.get(key) ?? 0) > offset;
        const needsEndTag = CONTAINER_TAGS.includes(key) || document.createElement(key).matches(INLINE_SELECTOR);
        const hasBareWord = /[\p{L}\p{N}]/u.test(words.replace(BOOLEAN_ATTRIBUTE_PATTERN, ""));
        return hasBareWord || (needsEndTag && !isClosed) ? `&lt;${name}` : tag;
      });
    }
    for (const name of lastEndOffsets.keys()) laterEndTags.add(name);
  }
}

function isUnknownTag(tag: string): boolean {
  const name = /^<\/?([a-z][a-z\d]*)[\s/>]/i.exec(tag)?.[1];
  // The parser of HTML reads the content of these two in another namespace.
  return !!name && document.createElement(name) instanceof HTMLUnknownElement && !/^(?:math|svg)$/i.test(name);
}
