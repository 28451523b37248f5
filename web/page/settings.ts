// The owner's options of `tpir web`.

import { readMetaJson } from "./dom.js";

interface Settings {
  homeKey?: string | null;
  nearbyPrefix?: string | null;
  clinicPrefixes?: string[];
  /** Pairs of a language tag and a key prefix. */
  languagePrefixes?: [string, string][];
}

export const settings = readMetaJson<Settings>("settings");
