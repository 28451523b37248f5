// Links phone numbers. Doses and identifiers have the same shapes, so a number needs a label that calls it a phone's.

import { createLink } from "../link-dialog.js";

/** The number of characters before a phone number that can hold its label. */
export const MAX_LABEL_LENGTH = 40;

const PHONE_WORDS =
  "(?:tele)?phones?|tel|mobile|hotline|helpline|t[eé]l[eé]phone|tel[eé]fono|telefone?|телефон|(?:ال)?هاتف|تلفن|טלפון|电话|電話|전화";
/** "On call" precedes hours. */
const CALL_WORDS = "(?<!on.)call(?: us)?(?: on| at)?";
const LABEL_PATTERN = new RegExp(
  `(?:^|\\P{L})(?:${PHONE_WORDS}|${CALL_WORDS})(?: (?:numbers?|no|nr))?(?:[.:：*_ \\u00a0]+|[*_]* ?\\| ?)$`,
  "iu",
);
const FAX_PATTERN = /fax[^\p{N}\n]*$/iu;
/** A number must end its clause, so that neither a unit nor the digits of other text can follow it. */
const NUMBER_PATTERN =
  /(?:\(?\+|\()?\p{Nd}(?:[- .()\u00a0\u2011]{0,2}\p{Nd}){2,15}(?= *(?:$|[.,;،](?:\s|$)|\)(?! ?\p{Nd})| \(\P{Nd}| or | (?:to|for|if) \p{L}))/gmu;
const LIST_SEPARATOR_PATTERN = /^(?:[,;،]| or) $/;
/** A shorter number, such as 911, needs a colon after its label. */
const MIN_FULL_NUMBER_LENGTH = 7;

/** Accepts names such as `Telephone_Number` and `emergencyPhones`. */
export function isPhoneFieldName(name: string): boolean {
  return hasPhoneLabel(`${name.replace(/(\p{Ll})(\p{Lu})/gu, "$1 $2").replace(/[-_]/g, " ")}: `);
}

/** Splits `text` into text and links. `precedingText` may hold the label of a number at the start of `text`. */
export function linkPhoneNumbers(text: string, precedingText: string): (Node | string)[] {
  const parts: (Node | string)[] = [];
  let copiedLength = 0;
  for (const { 0: number, index } of text.matchAll(NUMBER_PATTERN)) {
    const digits = normalizeNumber(number);
    const context =
      index < MAX_LABEL_LENGTH ? precedingText + text.slice(0, index) : text.slice(index - MAX_LABEL_LENGTH, index);
    const gap = text.slice(copiedLength, index);
    const isFullNumber = digits.length >= MIN_FULL_NUMBER_LENGTH;
    const continuesList = isFullNumber && copiedLength > 0 && LIST_SEPARATOR_PATTERN.test(gap);
    const isLabelled = hasPhoneLabel(context) && (isFullNumber || /[:：][*_\s]*$/.test(context));
    const link = (isLabelled || continuesList) && /^\+?\d+$/.test(digits) && createLink(`tel:${digits}`, [number]);
    if (!link) continue;
    parts.push(gap, link);
    copiedLength = index + number.length;
  }
  return [...parts, text.slice(copiedLength)];
}

function hasPhoneLabel(precedingText: string): boolean {
  const label = precedingText.slice(-MAX_LABEL_LENGTH);
  return LABEL_PATTERN.test(label) && !FAX_PATTERN.test(label);
}

/** Drops the separators and an international number's trunk prefix, and converts Arabic and Persian digits. */
function normalizeNumber(number: string): string {
  return (number.includes("+") ? number.replace("(0)", "") : number)
    .replace(/[^+\p{Nd}]/gu, "")
    .replace(/[٠-٩۰-۹]/g, (digit) => String(digit.charCodeAt(0) % 16));
}
