// The interface text, in the owner's translation that best matches the browser's languages.

import { expandTag, getLanguageDirection } from "../src/renderer/language.js";
import type { RendererMessages } from "../src/renderer/options.js";
import { getElement, readMetaJson } from "./dom.js";
import ENGLISH_MESSAGES from "./messages.json" with { type: "json" };

export type MessageName = keyof typeof ENGLISH_MESSAGES;

/** A template, or one for each plural category of its `count` parameter. */
type Message = string | (Partial<Record<Intl.LDMLPluralRule, string>> & { other: string });
type Translation = Partial<Record<MessageName, Message>> &
  Partial<RendererMessages> & { title?: string; emergencyNotice?: string; homeKey?: string };

export const DEFAULT_LANGUAGE = "en";

const translations = readMetaJson<Record<string, Translation>>("translations");
const language = selectLanguage(navigator.languages, [DEFAULT_LANGUAGE, ...Object.keys(translations).sort()]);
export const translation: Translation = translations[language] ?? {};

/** Prefers an exact match of the first possible preference, and then another region with the same script. */
export function selectLanguage(preferredTags: readonly string[], availableTags: string[]): string {
  for (const preferredTag of preferredTags) {
    const preferred = expandTag(preferredTag);
    const candidates = availableTags.filter((tag) => {
      const available = expandTag(tag);
      return available && available.language === preferred?.language && available.script === preferred.script;
    });
    const match = candidates.find((tag) => tag.toLowerCase() === preferredTag.toLowerCase()) ?? candidates[0];
    if (match) return match;
  }
  return DEFAULT_LANGUAGE;
}

export function formatMessage(name: MessageName, parameters: Record<string, string | number | bigint> = {}): string {
  const message: Message = translation[name] ?? ENGLISH_MESSAGES[name];
  const pluralRules = new Intl.PluralRules(name in translation ? language : DEFAULT_LANGUAGE);
  const template =
    typeof message === "string" ? message : (message[pluralRules.select(Number(parameters.count))] ?? message.other);
  return template.replace(/\{(\w+)\}/g, (_, parameterName: string) => String(parameters[parameterName]));
}

export function formatByteCount(byteCount: number): string {
  return Math.round(byteCount / 1000).toLocaleString(language, { style: "unit", unit: "kilobyte" });
}

/** Translates the static text, and sets the document's language and direction. */
export function translateDocument(): void {
  const direction = getLanguageDirection(language) ?? "ltr";
  Object.assign(document.documentElement, { lang: language, dir: direction });
  for (const element of document.querySelectorAll<HTMLElement>("[data-message]")) {
    const name = element.dataset.message as MessageName;
    element.textContent = formatMessage(name);
    if (!(name in translation)) Object.assign(element, { lang: DEFAULT_LANGUAGE, dir: "ltr" });
  }
  const { title, emergencyNotice } = translation;
  if (emergencyNotice) getElement("emergency-notice").textContent = emergencyNotice;
  if (title) for (const element of document.querySelectorAll("title, #title")) element.textContent = title;
}
