// Replaces the characters that browsers draw with no width, which would join the digits on both sides of them.

/** All line separators but LF. Word uses VT, and text from a PDF file has FF. */
export const LINE_SEPARATOR_PATTERN = /\r\n?|[\v\f\u0085\u2028\u2029]/g;
const CONTROL_PATTERN = /[^\P{Cc}\t\n\v\f\r\u0085]/gu;
/** Captures the digit before invisible characters that more digits follow. */
const INVISIBLE_INFIX_PATTERN = /(\p{N})[\p{Default_Ignorable_Code_Point}\u200a\ufff9-\ufffc]+(?=[.,٫]?\p{N})/gu;
/** Text from a PDF file can have a soft hyphen for each hyphen or minus sign. Only one inside a word stays invisible. */
const SOFT_HYPHEN_PATTERN = /(^|[^\p{L}\p{M}])\u00ad|\u00ad(?!\p{L})/gu;
const REPLACEMENT_CHARACTER = "\ufffd";

export function normalizeLineSeparators(text: string): string {
  return text.replace(LINE_SEPARATOR_PATTERN, "\n");
}

export function replaceInvisibleCharacters(text: string): string {
  return text
    .replace(CONTROL_PATTERN, REPLACEMENT_CHARACTER)
    .replace(SOFT_HYPHEN_PATTERN, "$1-")
    .replace(INVISIBLE_INFIX_PATTERN, `$1${REPLACEMENT_CHARACTER}`);
}
