// The script and direction of a language.

const RIGHT_TO_LEFT_SCRIPTS = ["Adlm", "Arab", "Hebr", "Mand", "Nkoo", "Rohg", "Samr", "Syrc", "Thaa"];

/** Adds the likely script and region to a BCP 47 tag. Returns `undefined` for a malformed tag. */
export function expandTag(tag: string): Intl.Locale | undefined {
  try {
    return new Intl.Locale(tag).maximize();
  } catch {
    return undefined;
  }
}

/** Returns `undefined` if the script of `tag` is unknown. */
export function getLanguageDirection(tag: string): "ltr" | "rtl" | undefined {
  const script = expandTag(tag)?.script;
  return script === undefined ? undefined : RIGHT_TO_LEFT_SCRIPTS.includes(script) ? "rtl" : "ltr";
}
