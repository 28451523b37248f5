// A phrase that runs against the direction of its line ends beside what precedes it, and starts beside what follows
// it. No horizontal order avoids that, so the line wraps between such a phrase and its neighbouring values. The drawn
// order is then the stored one, wherever `findValues` has ended the phrase.

import { isLatinPhrase, RTL_RANGES, type ValueRange } from "./values.js";

const RTL_TEXT_PATTERN = new RegExp(`[${RTL_RANGES}](?:[^\\p{L}\\t${RTL_RANGES}]*[${RTL_RANGES}])*`, "gu");
/** A number that is not part of a name such as `B12`, with its separators. */
const NUMBER_PATTERN = /(?:^|[^\p{L}\p{N}])\p{N}(?:[^\p{L}\p{N}]?\p{N})*/gu;
/** Punctuation before a space, or a name after a number. */
const SECOND_PART_PATTERN = /[^\p{L}\p{M}\p{N}\s]\s|\p{N}\P{N}*\p{Lu}\p{Ll}/u;

/** Returns the offsets at which `line` must wrap, ascending. `values` are all of its values. */
export function listLineBreaks(line: string, values: ValueRange[], isRightToLeftLine: boolean): number[] {
  const offsets = isRightToLeftLine ? listLatinPhraseBreaks(line, values) : listRightToLeftPhraseBreaks(line, values);
  const textStart = line.search(/[\p{L}\p{N}]/u);
  const includeBracket = (offset: number): number => offset - Number(/\p{Ps}/u.test(line.charAt(offset - 1)));
  return [...new Set(offsets.map(includeBracket))].filter((offset) => offset > textStart);
}

/** A phrase with several parts is also separated from the words around it, each of which may belong to one part. */
function listLatinPhraseBreaks(line: string, values: ValueRange[]): number[] {
  return values.flatMap(({ start, end }, index) => {
    const text = line.slice(start, end);
    if (!isLatinPhrase(text)) return [];
    const hasSeveralParts = (text.match(NUMBER_PATTERN)?.length ?? 0) > 1 || SECOND_PART_PATTERN.test(text);
    const [previous, next] = [values[index - 1], values[index + 1]];
    const followsValue = previous && !/\p{L}/u.test(line.slice(previous.end, start));
    const offsets = hasSeveralParts || followsValue ? [start] : [];
    const wordOffset = line.slice(end, next?.start).search(/\p{L}/u);
    if (wordOffset < 0 && next) offsets.push(next.start);
    if (wordOffset >= 0 && hasSeveralParts) offsets.push(end + wordOffset);
    return offsets;
  });
}

function listRightToLeftPhraseBreaks(line: string, values: ValueRange[]): number[] {
  let valueIndex = 0;
  const skipValues = (offset: number): void => {
    while ((values[valueIndex]?.start ?? offset) < offset) valueIndex++;
  };
  let previousEnd = 0;
  return [...line.matchAll(RTL_TEXT_PATTERN)].flatMap(({ 0: text, index }) => {
    // A tab ends a right-to-left phrase in Chromium, and not in Firefox.
    const followsTab = previousEnd > 0 && !/\p{L}/u.test(line.slice(previousEnd, index));
    previousEnd = index + text.length;
    const needsBreak = (value?: ValueRange): boolean =>
      !!value && /[^\p{L}\p{M}"'״׳]/u.test(text) && /\p{N}/u.test(text + line.slice(value.start, value.end));
    skipValues(index);
    const offsets = followsTab || needsBreak(values[valueIndex - 1]) ? [index] : [];
    skipValues(previousEnd);
    const next = values[valueIndex];
    return next && needsBreak(next) ? [...offsets, next.start] : offsets;
  });
}
