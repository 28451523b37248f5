// The kind and the language of a reader's search. The owner states both by key prefixes.

import type { KeySelection, SearchFilter } from "../src/types.js";
import { DEFAULT_LANGUAGE, selectLanguage } from "./localization.js";
import { settings } from "./settings.js";

/** `kind` is a value of the page's list of kinds. */
export function createSearchFilter(kind: string): SearchFilter {
  const { clinicPrefixes = [] } = settings;
  const only = { guides: { excludedPrefixes: clinicPrefixes }, clinics: { prefixes: clinicPrefixes } }[kind] ?? {};
  return { only, prefer: selectPreferredKeys() };
}

/** A reader whose language has no prefix prefers the keys that no language has. */
function selectPreferredKeys(): KeySelection {
  const { languagePrefixes = [] } = settings;
  const language = selectLanguage(navigator.languages, [...languagePrefixes.map(([tag]) => tag), DEFAULT_LANGUAGE]);
  const prefixes = languagePrefixes.filter(([tag]) => tag === language).map(([, prefix]) => prefix);
  return prefixes.length > 0 ? { prefixes } : { excludedPrefixes: languagePrefixes.map(([, prefix]) => prefix) };
}
