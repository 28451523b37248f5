// Replaces the characters that browsers draw with no width, which would join the digits on both sides of them.

import type { TextRange } from "./grammar.js";

/** All line separators but LF. Word uses VT, and text from a PDF file has FF. */
export const LINE_SEPARATOR_PATTERN = /\r\n?|[\v\f\u0085\u2028\u2029]/g;
const CONTROL_PATTERN = /[^\P{Cc}\t\n\v\f\r\u0085]|\ufffc/gu;
/**
 * Captures the part of a number before invisible characters that more digits follow. A soft hyphen there has two
 * readings: a point of hyphenation in `25`, or the hyphen of `2-5`.
 */
const INVISIBLE_INFIX_PATTERN =
  /(\p{N}(?:[.,٫](?=\u00ad))?)[\p{Default_Ignorable_Code_Point}\u200a\ufff9-\ufffb]+(?=[.,٫]?\p{N})/gu;
/** Text from a PDF file can have a soft hyphen for each hyphen or minus sign. Only one inside a word stays invisible. */
const SOFT_HYPHEN_PATTERN = /(^|[^\p{L}\p{M}])\u00ad|\u00ad(?!\p{L})/gu;
export const REPLACEMENT_CHARACTER = "\ufffd";
/** Too wide for a space between groups of digits. */
export const EM_SPACE = "\u2003";

export function normalizeLineSeparators(text: string): string {
  return text.replace(LINE_SEPARATOR_PATTERN, "\n");
}

export function replaceInvisibleCharacters(text: string): string {
  return text.replace(CONTROL_PATTERN, REPLACEMENT_CHARACTER).replace(SOFT_HYPHEN_PATTERN, "$1-");
}

/** Returns the invisible characters between digits. */
export function listInvisibleInfixes(text: string): TextRange[] {
  return [...text.matchAll(INVISIBLE_INFIX_PATTERN)].map(({ 0: match, 1: prefix = "", index }) => ({
    start: index + prefix.length,
    end: index + match.length,
  }));
}
