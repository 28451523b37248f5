// Shows angle brackets in Markdown as text where reading them as a tag would drop words, as in `age <a year and weight >5 kg`.

import type { Token } from "markdown-it";
import { INLINE_SELECTOR } from "./inline-text.js";
import { OMITTED_TAGS } from "./sanitizer.js";

/** Each would take or hide all text after it if its end tag were missing. */
const CONTAINER_TAGS = [
  ...OMITTED_TAGS.filter((tag) => tag !== "embed" && tag !== "input"),
  ...["datalist", "details", "dialog", "rp", "script", "style", "template"],
];
/** Inside a sentence, only these have a meaning with neither an attribute nor an end tag. */
const STANDALONE_TAG_PATTERN = /^(?:br|dd|dt|hr|li|p|td|th|tr|wbr)$/;
/**
 * Matches a comment, or whatever else the parser of HTML would not read as text. Captures the slash of an end tag, the
 * name, the attributes and the closing bracket. Every part after the first character is optional, so it never backtracks.
 */
const TAG_PATTERN = /<!--[\s\S]*?(?:-->|$)|<(?=[a-z/!?])(\/?)([^\s/<>]*)((?:=\s*(?:"[^"]*"|'[^']*')|[^<>])*)(>?)/gi;
const DECLARATION_PATTERN = /^<(?:!--|!doctype|!\[|\?xml)/i;
const NAME_PATTERN = /^[a-z][a-z\d:-]*$/;
const QUOTED_VALUE_PATTERN = /=\s*(?:"[^"]*"|'[^']*')/g;
const UNQUOTED_ATTRIBUTE_PATTERN = /(?<=[\s/])[a-z][\w:-]*\s*=\s*[^\s"']+/gi;
const BOOLEAN_ATTRIBUTE_PATTERN =
  /\b(?:checked|compact|controls|disabled|hidden|nowrap|open|popover|reversed|selected)\b/gi;

/**
 * Escapes each tag that is malformed or has bare words for attributes, each inline tag that names no element of HTML, and
 * each start tag that needs an end tag and has none.
 */
export function escapeLiteralTags(tokens: Token[]): void {
  const htmlTokens = tokens.flatMap((token) => token.children ?? token).filter(({ type }) => type.startsWith("html_"));
  const laterEndTagCounts = new Map<string, number>();
  const isMarkup = ([tag, slash, rawName = "", attributes = "", bracket]: RegExpMatchArray, isInline: boolean) => {
    if (DECLARATION_PATTERN.test(tag)) return true;
    const name = rawName.toLowerCase();
    if (!bracket || !NAME_PATTERN.test(name) || hasProse(attributes)) return false;
    const element = document.createElement(name);
    // The parser of HTML reads the content of these two in another namespace.
    const isUnknown = element instanceof HTMLUnknownElement && name !== "math" && name !== "svg";
    if (isUnknown && isInline) return false;
    const [isContainer, endTagCount] = [CONTAINER_TAGS.includes(name), laterEndTagCounts.get(name) ?? 0];
    if (slash || endTagCount > 0) {
      laterEndTagCounts.set(name, endTagCount + (slash ? 1 : -Number(isContainer)));
      return true;
    }
    const isPlaceholder = isInline && !attributes.trim() && !STANDALONE_TAG_PATTERN.test(name);
    return !(isContainer || isUnknown || name.includes("-") || isPlaceholder || element.matches(INLINE_SELECTOR));
  };
  for (const token of htmlTokens.reverse()) {
    const [parts, source] = [[] as string[], token.content];
    let end = source.length;
    for (const match of [...source.matchAll(TAG_PATTERN)].reverse()) {
      if (isMarkup(match, token.type === "html_inline")) continue;
      parts.push(source.slice(match.index + match[0].length, end), match[0].replaceAll("<", "&lt;"));
      end = match.index;
    }
    token.content = source.slice(0, end) + parts.reverse().join("");
  }
}

/** A sentence has no `name="value"`, so the bare words beside one are attributes. An unclosed quote would take later text. */
function hasProse(attributes: string): boolean {
  const unquotedText = attributes.replace(QUOTED_VALUE_PATTERN, "");
  if (/=\s*["']/.test(unquotedText)) return true;
  const bareWords = unquotedText.replace(UNQUOTED_ATTRIBUTE_PATTERN, "").replace(BOOLEAN_ATTRIBUTE_PATTERN, "");
  return unquotedText === attributes && /[\p{L}\p{N}]/u.test(bareWords);
}
