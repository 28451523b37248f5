// Finds the values of a line with right-to-left text. A value is one quantity with its sign and Latin unit, or one run
// of Latin words. It is drawn from left to right, and the values of a line follow each other in the line's direction.
// Only the characters of a value decide where it ends, except in `isRatio` and `countJoinedValues`.

/** The blocks of the right-to-left scripts, without the digits and separators of Arabic numbers. */
export const RTL_RANGES =
  "\\u0590-\\u0608\\u060b\\u060d-\\u061b\\u061d-\\u065f\\u066d-\\u06ef\\u06fa-\\u08ff\\ufb1d-\\ufdff\\ufe70-\\ufefc" +
  "\\u{10800}-\\u{10fff}\\u{1e800}-\\u{1efff}";
export const EMBEDDING_CONTROLS = "\\u202a-\\u202e\\u2066-\\u2069";
/** Replaces a space at which no value may end. */
export const JOINING_SPACE = "_";

export interface ValueRange {
  start: number;
  end: number;
}

/** The characters on each side of a position that can affect a decision. It keeps the time linear. */
const CONTEXT_LENGTH = 30;
const LATIN_UNITS = "(?:[mµμnk]?g|mcg|[mµμd]?l|m?iu|u|units?|m?mol|meq|mmhg|[cm]m|tab(?:let)?s?|°[cf]?|%)";
const RTL_UNITS =
  '(?:ملغم?|مغ|ملجم?|مجم|مل|میلی|غرام|جرام|گرم|قرص|أقراص|حب(?:ة|ات)|(?:كبسول|وحد)(?:ة|ات)|מק?["״][גל]|גרם|טבלי(?:ה|ות)|כדור(?:ים)?|יחידות)';
/** The number after one of these is an age or a position. */
const RTL_LABELS = "(?:يوم|[أا]سبوع|شهر|عمر|سن|مرحلة|روز|هفته|ماه|גיל|יום|שבוע|חודש|שלב)";
/** The article and the prepositions that Arabic and Hebrew attach to a word. */
const RTL_PREFIXES = "(?:و?[بل]?(?:ال|ل)?|[ובלמה]{1,2})";

const SEGMENT_PATTERN = new RegExp(`[^${RTL_RANGES}${EMBEDDING_CONTROLS}]+`, "gu");
const ENDS_WITH_RTL_PATTERN = new RegExp(`[${RTL_RANGES}]$`, "u");
const STARTS_WITH_RTL_PATTERN = new RegExp(`^[${RTL_RANGES}]`, "u");
const RTL_QUANTITY_PATTERN = new RegExp(`\\p{N} ?[${RTL_RANGES}"']+$`, "u");
const LABEL_PATTERN = new RegExp(`(?:^|\\P{L})${RTL_PREFIXES}${RTL_LABELS}\\s?\\p{N}+\\s:$`, "u");
const UNIT_PATTERN = new RegExp(`^${LATIN_UNITS}(?!\\p{L})`, "iu");
const ENDS_WITH_QUANTITY_PATTERN = new RegExp(`\\p{N}\\s?${LATIN_UNITS}(?:/\\p{L}+)*$`, "iu");
const SINGLE_WORD_PATTERN = /^\p{L}[\p{L}\p{M}\p{N}]*[^\p{L}\p{N}]*$/u;
/** A number after a unit. */
const SECOND_QUANTITY_PATTERN = /(?!x)[\p{L}%°][^\p{L}\p{N}%°]*\p{N}/u;
const STARTS_WITH_DOSE_PATTERN = new RegExp(
  `^[\\p{N}.,٫٬]+\\s?(?:${LATIN_UNITS}|${RTL_UNITS})(?![\\p{L}\\p{M}])`,
  "iu",
);
const STARTS_WITH_NUMBER_PATTERN = /^[\p{Pd}+−±]?[.,٫]?\p{N}/u;
/** A group of thousands, or the fraction of a mixed number. */
const NUMBER_CONTINUATION_PATTERN = /^(?:\p{Nd}{3}(?!\p{Nd})|\p{Nd}[/⁄]\p{Nd}(?!\p{Nd})|[¼-¾⅐-⅞])/u;
/** Captures a character, and digit groups with a prefix or a shape that only phone numbers have. */
const PHONE_NUMBER_PATTERN =
  /(^|[^\p{N}.,:٫])((?:\+|\(?[0٠۰])\p{Nd}(?:[-)]? ?\(?\p{Nd}){6,13}|(?:\p{Nd} )?\(?\p{Nd}{3}\)? \p{Nd}{3}[- ]\p{Nd}{4})/gu;
const GROUPING_SPACE_PATTERN = /(\p{Nd})[\u00a0\u2007\u2009\u202f](?=\p{Nd})/gu;
/** Arabic keyboards have no other comma for a decimal or a group of thousands. */
const NUMERIC_COMMA_PATTERN = /(\p{Nd})،(?=\p{Nd})/gu;
/** Digit groups with this many digits and no unit are a phone number or a code. */
const MIN_CODE_LENGTH = 6;
/** Brackets, column separators, and the operators and dashes that can stand between two values. */
const DELIMITER_PATTERN = /[()[\]{}\t|¦│⇥،←⇐⟵•]|\s{2,}|=>?|(?:\p{Pd}+>?|−)(?=\s|$)/gu;
/** Two spaces may separate cells, except after the colon of a label. */
const LATIN_TEXT_END_PATTERN = new RegExp(
  `[${RTL_RANGES}${EMBEDDING_CONTROLS}()[\\]{}\\t|¦│⇥،←⇐⟵]|(?:^|[^:])\\s{2}`,
  "u",
);
const STARTS_WITH_NAME_PATTERN = /^(?:\d-)?\p{L}/u;
/** As in `5% Dextrose` and `6MP`. */
const NAME_AFTER_NUMBER_PATTERN = /\s\p{Lu}\p{Ll}|^\d\p{Lu}{2}/u;
const CLAUSE_END_PATTERN = /[.,;!?]["'”’»]?\s/;
/** As in `2 amp. Atropine` and `500 ml Saline`. */
const DOSE_BEFORE_NAME_PATTERN = /\p{N}\s?[\p{L}%]*(?:\.\s\p{L}|\s\p{Lu}\p{Ll})/u;
/** A dose with an abbreviated dosage form, or after a colon. The dot after any other dose ends a sentence. */
const ENDS_WITH_FIRST_DOSE_PATTERN = /(?:\p{N}\s?(?:amp|tab|cap)s?|:\s*\p{N}[\p{N}.,٫/-]*\s?[\p{L}%/]*)$/iu;
/** These units need no dot, so a dot after one more likely ends a sentence. */
const ENDS_WITH_METRIC_UNIT_PATTERN = /\p{N}\s?(?:[mµμk]?[gl]|mcg|%)(?:\/\p{L}+)*$/iu;
/** The characters that `startsDoseFirstList` reads. It keeps the time linear. */
const MAX_LIST_LENGTH = 200;
/** Right-to-left text with no end of a sentence before it. */
const RTL_CONTINUATION_PATTERN = new RegExp(`^[^\\p{L}\\p{N}.;!?]*[${RTL_RANGES}]`, "u");
/** The lower limit of a range, with its dash. */
const ENDS_WITH_RANGE_START_PATTERN = /\s[\p{N}.,٫]*\p{N}\s?\p{Pd}\s$/u;
/** Captures the symbols before the first word or bracket, the words, and the symbols after them. */
const VALUE_PARTS_PATTERN = /^([^\p{L}\p{N}([{]*)(.*[\p{L}\p{M}\p{N})\]}])(.*)$/u;

/** `line` has no directional marks. */
export function findValues(line: string): ValueRange[] {
  const text = line
    .replace(PHONE_NUMBER_PATTERN, (_, character, digits) => character + digits.replaceAll(" ", JOINING_SPACE))
    .replace(GROUPING_SPACE_PATTERN, `$1${JOINING_SPACE}`)
    .replace(NUMERIC_COMMA_PATTERN, "$1,");
  const values = [...text.matchAll(SEGMENT_PATTERN)]
    .flatMap(({ 0: segment, index }) => splitAtDelimiters(text, segment, index))
    .flatMap((clause) => splitAtSpaces(text, clause))
    .flatMap((range) => trimValue(text, range) ?? []);
  return joinLatinText(text, values);
}

/** Returns whether the value `text` is neither one word nor one quantity with known units. */
export function isLatinPhrase(text: string): boolean {
  if (SINGLE_WORD_PATTERN.test(text)) return false;
  const isName = (word: string): boolean => word !== "x" && (!UNIT_PATTERN.test(word) || /^\p{Lu}\p{Ll}/u.test(word));
  return (text.match(/°?\p{L}+/gu) ?? []).some(isName) || SECOND_QUANTITY_PATTERN.test(text);
}

/** Latin text with a name is one value, without the numbers at its ends that may belong to right-to-left words. */
function joinLatinText(line: string, values: ValueRange[]): ValueRange[] {
  return listLatinRuns(line, values).flatMap((run) => {
    const lastNameIndex = run.map((value) => startsWithName(line, value)).lastIndexOf(true);
    if (lastNameIndex < 0) return run;
    const joinedCount = countJoinedValues(line, run, lastNameIndex);
    return [{ start: run[0]?.start ?? 0, end: run[joinedCount - 1]?.end ?? 0 }, ...run.slice(joinedCount)];
  });
}

/** Groups each value that has a letter with the values that follow it. A clause without a name ends its group. */
function listLatinRuns(line: string, values: ValueRange[]): ValueRange[][] {
  const runs: ValueRange[][] = [];
  let latinRun: ValueRange[] | undefined;
  let hasName = false;
  for (const value of values) {
    const [gap, text] = [line.slice((latinRun?.at(-1) ?? value).end, value.start), line.slice(value.start, value.end)];
    const endsGroup = !hasName && CLAUSE_END_PATTERN.test(gap) && !startsDoseFirstList(line, gap, value);
    if (latinRun && !LATIN_TEXT_END_PATTERN.test(gap) && !endsGroup) {
      latinRun.push(value);
    } else {
      runs.push([value]);
      [latinRun, hasName] = [/\p{L}/u.test(text) ? runs.at(-1) : undefined, false];
    }
    hasName ||= startsWithName(line, value) || NAME_AFTER_NUMBER_PATTERN.test(text);
  }
  return runs;
}

/** Returns whether `gap` is the dot of a unit before the name `value`, as in `1 amp. Adrenaline, 2 amp. Atropine`. */
function startsDoseFirstList(line: string, gap: string, value: ValueRange): boolean {
  if (!/^\.\s$/.test(gap) || !startsWithName(line, value)) return false;
  const textBeforeDot = getTextBefore(line, value.start - gap.length);
  if (!ENDS_WITH_FIRST_DOSE_PATTERN.test(textBeforeDot)) return false;
  const [list = ""] = line.slice(value.start, value.start + MAX_LIST_LENGTH).split(LATIN_TEXT_END_PATTERN, 1);
  const hasMetricUnit = ENDS_WITH_METRIC_UNIT_PATTERN.test(textBeforeDot);
  return DOSE_BEFORE_NAME_PATTERN.test(hasMetricUnit ? (/\p{N}\P{N}*$/u.exec(list)?.[0] ?? "") : list);
}

/**
 * Returns how many values at the start of `run` are joined. If the sentence continues in right-to-left text, that text
 * may own the numbers after the last name: those of another clause (`Aspirin. 500 mg`), and after a single name, those
 * without a Latin unit.
 */
function countJoinedValues(line: string, run: ValueRange[], lastNameIndex: number): number {
  const runEnd = run.at(-1)?.end ?? 0;
  const after = line.slice(runEnd, runEnd + CONTEXT_LENGTH);
  if (!RTL_CONTINUATION_PATTERN.test(after)) return run.length;
  const mayHaveRtlUnit = lastNameIndex === 0 && STARTS_WITH_RTL_PATTERN.test(after.trimStart());
  const lastLetterIndex = run.map(({ start, end }) => /\p{L}/u.test(line.slice(start, end))).lastIndexOf(true);
  const gaps = run.map(({ start }, index) => line.slice(run[index - 1]?.end ?? start, start));
  // The last number of `Warfarin, 5 mg; Aspirin, 100 mg` has the separator of the first.
  const isList = lastNameIndex > 1 && !!run[1] && !startsWithName(line, run[1]) && gaps[1] === gaps[lastNameIndex + 1];
  const firstSeparateIndex = run.findIndex(({ start }, index) => {
    if (index <= lastNameIndex + Number(isList)) return false;
    const gap = gaps[index] ?? "";
    const lacksUnit = index > lastLetterIndex && !ENDS_WITH_RANGE_START_PATTERN.test(getTextBefore(line, start));
    return (mayHaveRtlUnit && lacksUnit) || gap.trim() === "" || CLAUSE_END_PATTERN.test(gap);
  });
  return firstSeparateIndex < 0 ? run.length : firstSeparateIndex;
}

function startsWithName(line: string, { start, end }: ValueRange): boolean {
  return STARTS_WITH_NAME_PATTERN.test(line.slice(start, end));
}

/** Text in a pair of brackets is not split, except into columns. `offset` is that of `segment` in `line`. */
function splitAtDelimiters(line: string, segment: string, offset: number): ValueRange[] {
  const delimiters: ValueRange[] = [];
  let openIndexes: number[] = [];
  for (const { 0: delimiter, index } of segment.matchAll(DELIMITER_PATTERN)) {
    const before = getTextBefore(line, offset + index);
    // An attached dash is a sign, and so is one after punctuation. So is the end of `<=`.
    if (/^[\p{Pd}−]/u.test(delimiter) && !/[^\s.,،:;|(]\s$/.test(before)) continue;
    if (delimiter.startsWith("=") && !/[\s\p{N}]$/u.test(before)) continue;
    const openIndex = ")]}".includes(delimiter) ? openIndexes.pop() : undefined;
    if ("([{".includes(delimiter)) openIndexes.push(delimiters.length);
    else if (/^[\s|¦│]/.test(delimiter)) openIndexes = [];
    if (openIndex === undefined) delimiters.push({ start: index, end: index + delimiter.length });
    else delimiters.length = openIndex;
  }
  return [...delimiters, { start: segment.length }].map(({ start }, index) => ({
    start: offset + (delimiters[index - 1]?.end ?? 0),
    end: offset + start,
  }));
}

function splitAtSpaces(line: string, clause: ValueRange): ValueRange[] {
  const ranges: ValueRange[] = [];
  let [start, bracketDepth, hasLetters, hasDigits] = [clause.start, 0, false, false];
  for (const { 0: word, index } of line.slice(clause.start, clause.end).matchAll(/\S+/g)) {
    const wordStart = clause.start + index;
    const before = getTextBefore(line, wordStart).trimEnd();
    const after = line.slice(wordStart, wordStart + CONTEXT_LENGTH);
    if ((hasLetters || hasDigits) && bracketDepth === 0 && isValueBoundary(before, after, hasLetters)) {
      ranges.push({ start, end: wordStart - 1 });
      [start, hasLetters, hasDigits] = [wordStart - 1, false, false];
    }
    bracketDepth += word.split(/[([{]/).length - word.split(/[)\]}]/).length;
    hasLetters ||= /\p{L}/u.test(word);
    hasDigits ||= /\p{N}/u.test(word);
  }
  return [...ranges, { start, end: clause.end }];
}

/** Decides for the space between `before` and `after`. `hasLetters` describes the value that precedes it. */
function isValueBoundary(before: string, after: string, hasLetters: boolean): boolean {
  if (/\p{N}\s:$/u.test(before) && /^\p{N}/u.test(after)) return !isRatio(before, after);
  if (/[.,;:!?]["'”’»]?$/.test(before)) return true;
  if (!hasLetters && /\p{N}$/u.test(before) && /^(?:[([{]|\p{Lu}\p{Ll}{2})/u.test(after))
    return !UNIT_PATTERN.test(after);
  if (!STARTS_WITH_NUMBER_PATTERN.test(after)) return false;
  if (/\p{N}\p{Pd}$/u.test(before) || ENDS_WITH_QUANTITY_PATTERN.test(before)) return true;
  const groups = [/\p{Nd}[\p{Nd} ]*$/u.exec(before), /^\p{Nd}{2,}(?: \p{Nd}+)*/u.exec(after)];
  const isCode = groups.every(Boolean) && groups.join("").replaceAll(" ", "").length >= MIN_CODE_LENGTH;
  if (isCode && !STARTS_WITH_DOSE_PATTERN.test(after)) return false;
  const lastNumber = /(?:^|[^\p{L}\p{N}])(\p{N}+(?:[.,٫]\p{N}+)*)$/u.exec(before)?.[1];
  return lastNumber !== undefined && !(/^\p{Nd}{1,3}$/u.test(lastNumber) && NUMBER_CONTINUATION_PATTERN.test(after));
}

/** `before` ends with a number and a colon. A ratio has no unit, and does not start with the number of a day or an age. */
function isRatio(before: string, after: string): boolean {
  return !LABEL_PATTERN.test(before) && !STARTS_WITH_DOSE_PATTERN.test(after);
}

/** Removes the punctuation and operators around a value. Returns `undefined` if `range` has no letter or digit. */
function trimValue(line: string, range: ValueRange): ValueRange | undefined {
  const text = line.slice(range.start, range.end);
  if (!/[\p{L}\p{N}]/u.test(text)) return undefined;
  const [, leading = "", words = "", trailing = ""] = VALUE_PARTS_PATTERN.exec(text) ?? [];
  const [start, end] = [range.start + leading.length, range.end - trailing.length];
  return {
    start: start - measurePrefix(getTextBefore(line, start), Math.min(leading.length, CONTEXT_LENGTH)),
    end: end + measureSuffix(line.slice(end, end + CONTEXT_LENGTH), trailing.length, /\p{L}/u.test(words)),
  };
}

/** Returns how many characters at the end of `before`, at most `maxLength`, belong to the value that follows. */
function measurePrefix(before: string, maxLength: number): number {
  const symbols = before.slice(before.length - maxLength);
  const attached = /[^\s"'«»“”‘’„:;!?=]*$/.exec(symbols)?.[0] ?? "";
  const preceding = before.slice(0, before.length - attached.length);
  if (attached && ENDS_WITH_RTL_PATTERN.test(preceding)) {
    // Hebrew joins a prefix to a number with a hyphen, and a sign between two quantities is an operator.
    const isConnector = /[\u05d0-\u05ea]$/.test(preceding) || RTL_QUANTITY_PATTERN.test(preceding);
    const isSign = /^[<>≤≥~≈±٫\p{Sc}]/u.test(attached) || (/^[\p{Pd}+−]/u.test(attached) && !isConnector);
    return attached.length - (isSign ? 0 : 1);
  }
  const remainder = symbols.slice(0, symbols.length - attached.length);
  const comparison = /(?:[<>≤≥~≈±\p{Sc}]=?\s?){1,2}$/u.exec(remainder)?.[0];
  // After a word, a detached sign is a dash or a conjunction, which stays between the word and the value.
  const isSign = /(?:^|[.,،:;|(\t]\s?|\s\s)[\p{Pd}+−]\s$/u.test(preceding) && remainder.length >= 2;
  return attached.length + (comparison?.length ?? (isSign ? 2 : 0));
}

/** Returns how many characters at the start of `after`, at most `maxLength`, belong to the value that precedes. */
function measureSuffix(after: string, maxLength: number, hasLetters: boolean): number {
  const symbols = after.slice(0, maxLength);
  const unit = /^\s?[%‰٪؉°℃℉′″\p{Sc}]+/u.exec(symbols)?.[0] ?? "";
  const signs = /^[^\s"'«»“”‘’„.,:;!?…=]*/.exec(symbols.slice(unit.length))?.[0] ?? "";
  // A dash after a bare number, and any symbol that a word follows directly, joins the value to the next text.
  const isConnector =
    (!hasLetters && /^\p{Pd}/u.test(signs)) || STARTS_WITH_RTL_PATTERN.test(after.slice(unit.length + signs.length));
  return unit.length + (isConnector ? 0 : signs.length);
}

function getTextBefore(line: string, offset: number): string {
  return line.slice(Math.max(0, offset - CONTEXT_LENGTH), offset);
}
