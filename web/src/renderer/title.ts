// Titles and keys, which are text in any record.

import { arrangeText } from "./direction.js";
import { getLanguageDirection } from "./language.js";

/** Sets the language and, if its script is known, the direction of `element`. */
export function declareLanguage(element: HTMLElement, language: string | undefined): void {
  if (language) element.lang = language;
  else element.removeAttribute("lang");
  element.dir = (language && getLanguageDirection(language)) || "auto";
}

/** Replaces the content of `element` with a title or a key, drawn by the rules for the text of a record. */
export function renderTitle(element: HTMLElement, text: string, language?: string): void {
  element.textContent = text;
  element.classList.add("tpir-text");
  declareLanguage(element, language);
  arrangeText(element);
}
