// Links phone numbers. Doses and identifiers have the same shapes, so a number needs a label that calls it a phone's.

import { createLink } from "../link-dialog.js";

/** The number of characters before a phone number that can hold its label. */
export const MAX_LABEL_LENGTH = 40;

const PHONE_WORDS =
  "(?:tele)?phones?|tel|mobile|hotline|helpline|t[eé]l[eé]phone|tel[eé]fono|telefone?|телефон|(?:ال)?هاتف|تلفن|טלפון|电话|電話|전화";
const CALL_WORDS = "call(?: us)?(?: on| at)?";
const LABEL_PATTERN = new RegExp(
  `(?:^|\\P{L})(?:${PHONE_WORDS}|${CALL_WORDS})(?: (?:numbers?|no|nr))?(?:[.:：*_ \\u00a0]+|[*_]* ?\\| ?)$`,
  "iu",
);
/** "On call" precedes hours. */
const OTHER_LABEL_PATTERN = /fax[^\p{N}\n]*$|\bon.call(?: us)?(?: on| at)?\P{L}*$/iu;
/** Digit groups with one separator between them, or a star code. Only an area code or a trunk prefix can be in brackets. */
const NUMBER_PATTERN =
  /(?:\*|\(\+?\p{Nd}{1,5}\) ?-?|(?:\+ ?)?(?:\p{Nd}{1,4}[- ]?\(\p{Nd}{1,5}\)[- ]?(?=\p{Nd}))?)\p{Nd}+(?:[- .\u00a0\u2011]\p{Nd}+)*/gu;
/**
 * Punctuation or the end of the line must follow a number, because a word could belong to its last digit group. After
 * that, digits or a word in capitals could continue it, as in `555. 123. 4567` and `1-800-273 (TALK)`.
 */
const CLAUSE_END_PATTERN = /^ *(?:$|(?:[\n()]|[.,;،](?!\S))(?![^\p{L}\p{N}]*(?:\p{N}|\p{Lu}{2})))/u;
/** These words also end a number, since none is a unit. "10 to midnight" is opening hours. */
const PURPOSE_PATTERN = /^ (?:for|if|to(?! (?:noon|mid|late|clos))) \p{Ll}/u;
/** Opening hours, at the end of the digit groups or in their place. */
const HOURS_PATTERN =
  /(?:^|\s)(?:\d{1,2}(?:\.\d\d)?-\d{1,2}(?:\.\d\d)?|\d{1,2}\.\d\d|(?:[01]\d|2[0-4])[03]0-(?:[01]\d|2[0-4])[03]0)$/;
/** A shorter number, such as 911, needs a colon after its label. */
const MIN_FULL_NUMBER_LENGTH = 7;
/** More digits are two numbers. The first limit is for a number without a country code. */
const MAX_NATIONAL_LENGTH = 11;
const MAX_INTERNATIONAL_LENGTH = 14;
/** A country code, an area code in brackets or a trunk prefix. */
const DIALING_PREFIX_PATTERN = /^(?:[+(]|00?[1-9]|\d\D)/;
/** Fewer digits with a space may be short numbers that start with a zero, as in `061 112`. */
const MIN_SPACED_NUMBER_LENGTH = 10;
/** This many digits can be a whole number with its trunk prefix, as in `0800 1111`. A country code adds one. */
const MIN_PREFIXED_NUMBER_LENGTH = 8;
const MIN_SHORT_NUMBER_LENGTH = 3;
/** No country code starts another one, so its first digits give its length. */
const COUNTRY_CODE_PATTERN = /^(?:[17]|2[07]|3[0-469]|4[013-9]|5[1-8]|6[0-6]|8[1246]|9[0-58]|\d{3})/;
/** The national numbers of these countries have ten digits, so an eleventh is a prefix. */
const TEN_DIGIT_COUNTRY_PATTERN = /^(?:1|7|52)$/;
/** The countries of the former Soviet Union, whose trunk prefix is or was 8. */
const TRUNK_PREFIX_8_COUNTRY_PATTERN = /^(?:37[0-5]|380|99\d)$/;
/** Italy has no trunk prefix, and its area codes start with a zero. */
const ITALY_COUNTRY_CODE = "39";
/** A first group with the shape of an emergency number. Before two long groups, it is an area code. */
const EMERGENCY_NUMBER_START_PATTERN = /^(?:1\d{1,2}|911|99\d)[-.](?!\d{4,5}[-.]\d{4}$)/;

/** Accepts names such as `Telephone_Number` and `emergencyPhones`. */
export function isPhoneFieldName(name: string): boolean {
  return hasPhoneLabel(`${name.replace(/(\p{Ll})(\p{Lu})/gu, "$1 $2").replace(/[-_]/g, " ")}: `);
}

/**
 * Splits `text` into text and links. `precedingText` may hold the label of a number at the start of `text`, and
 * `followingText` the rest of one at its end.
 */
export function linkPhoneNumbers(text: string, precedingText: string, followingText = ""): (Node | string)[] {
  const parts: (Node | string)[] = [];
  let copiedLength = 0;
  for (const { 0: number, index } of text.matchAll(NUMBER_PATTERN)) {
    const end = index + number.length;
    const digits = parseNumber(number);
    const remainder = text.slice(end, end + MAX_LABEL_LENGTH) + followingText;
    if (!digits || !(CLAUSE_END_PATTERN.test(remainder) || PURPOSE_PATTERN.test(remainder))) continue;
    const context =
      index < MAX_LABEL_LENGTH ? precedingText + text.slice(0, index) : text.slice(index - MAX_LABEL_LENGTH, index);
    const isFullNumber = digits.length >= MIN_FULL_NUMBER_LENGTH;
    const isLabelled = hasPhoneLabel(context) && (isFullNumber || /[:：][*_\s]*$/.test(context));
    const hasOpenEmphasis = (): boolean => (precedingText + text.slice(0, index)).split(/\*+/).length % 2 === 0;
    // Three asterisks are strong emphasis and the star of a code. One that touches its label ends emphasis.
    const hasDoubtfulStar = number.startsWith("*")
      ? /\S$/.test(context) || (isLabelled && hasOpenEmphasis())
      : context.endsWith("***");
    const link = isLabelled && !hasDoubtfulStar && createLink(`tel:${digits}`, [number]);
    if (!link) continue;
    link.className = "phone";
    parts.push(text.slice(copiedLength, index), link);
    copiedLength = end;
  }
  return [...parts, text.slice(copiedLength)];
}

function hasPhoneLabel(precedingText: string): boolean {
  const label = precedingText.slice(-MAX_LABEL_LENGTH);
  return LABEL_PATTERN.test(label) && !OTHER_LABEL_PATTERN.test(label);
}

/** Returns what to dial, or `undefined` if the digit groups may be anything but one whole number. */
function parseNumber(number: string): string | undefined {
  const text = number
    .replace(/[٠-٩۰-۹]/g, (digit) => String(digit.charCodeAt(0) % 16))
    .replaceAll("\u00a0", " ")
    .replaceAll("\u2011", "-");
  const isInternational = /^\(?(?:\+|00)/.test(text);
  // The trunk prefix is not dialled after a country code.
  const groups = (isInternational ? text.replace("(0)", " ") : text).match(/\p{Nd}+/gu) ?? [];
  const digits = groups.join("");
  const [minLength, maxLength] = isInternational
    ? [MIN_FULL_NUMBER_LENGTH, MAX_INTERNATIONAL_LENGTH + (text.includes("+") ? 0 : 2)]
    : [MIN_SHORT_NUMBER_LENGTH, MAX_NATIONAL_LENGTH];
  const isOneNumber =
    digits.length >= minLength &&
    digits.length <= maxLength &&
    groups.slice(isInternational ? 2 : 1).every((group) => group.length > 1) &&
    !HOURS_PATTERN.test(text) &&
    !(isInternational && mayHaveTrunkPrefix(digits.replace(/^00/, ""))) &&
    !mayBeSeveralNumbers(text, isInternational) &&
    // A space after a group of four or more digits that follows a hyphen starts other text: "555-1234 24".
    !/-\d{4,} \d{1,3}$|-\d+-\d+ /.test(text) &&
    !(text.includes(".") && /\d[- ]\d+\.|\.\d+[- ]/.test(text.replace(/^\+\d+ /, "")));
  return isOneNumber && /^\d+$/.test(digits) ? (/[+*]/.exec(text)?.[0] ?? "") + digits : undefined;
}

/** `digits` start with a country code. Brackets and separators do not show whether a trunk prefix follows it. */
function mayHaveTrunkPrefix(digits: string): boolean {
  const countryCode = COUNTRY_CODE_PATTERN.exec(digits)?.[0] ?? "";
  const nationalNumber = digits.slice(countryCode.length);
  if (nationalNumber.startsWith("0")) return countryCode !== ITALY_COUNTRY_CODE;
  if (TEN_DIGIT_COUNTRY_PATTERN.test(countryCode)) return nationalNumber.length !== 10;
  return TRUNK_PREFIX_8_COUNTRY_PATTERN.test(countryCode) && nationalNumber.startsWith("8");
}

/** Returns whether a separator in `text` can have a whole number on each side: `112 113` has the shape of `116 117`. */
function mayBeSeveralNumbers(text: string, isInternational: boolean): boolean {
  const countDigits = (part: string): number => part.replace(/\D/g, "").length;
  if (!text.includes(" ")) {
    // Two or three short groups, or two service numbers, which start with 1 in most countries.
    const hasShortGroups = /^(?:\d{2,3}(?:[-.]\d{2,3}){1,2}|1\d{3,5}[-.](?:1\d{1,5}|911|99\d))$/.test(text);
    return hasShortGroups || EMERGENCY_NUMBER_START_PATTERN.test(text);
  }
  const number = isInternational ? text.replace(/^\(?00|\(0\)/g, "") : text;
  if (!DIALING_PREFIX_PATTERN.test(text) || countDigits(number) < MIN_SPACED_NUMBER_LENGTH) return true;
  return [...number.matchAll(/ /g)].some(
    ({ index }) =>
      countDigits(number.slice(0, index)) >= MIN_PREFIXED_NUMBER_LENGTH + Number(isInternational) &&
      countDigits(number.slice(index)) >= MIN_SHORT_NUMBER_LENGTH,
  );
}
