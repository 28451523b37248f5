// Converts the text of fonts that draw symbols for letters.

import { REPLACEMENT_CHARACTER } from "./characters.js";

/** These fonts draw another character than the stored one. */
export const SYMBOL_FONT_PATTERN = /^(?:symbol(?: ?mt)?|w[ie](?:ng|b)dings[ \d]*|zapf ?dingbats|mt extra)$/;
/** The stored characters of the Symbol font, and what it draws for each. */
const SYMBOL_CODES = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz£³´·¸¹»®¬¯";
const SYMBOL_GLYPHS = "ΑΒΧΔΕΦΓΗΙϑΚΛΜΝΟΠΘΡΣΤΥςΩΞΨΖαβχδεφγηιϕκλμνοπθρστυϖωξψζ≤≥×•÷≠≈→←↓";
/** The same for the bullets, arrows, ticks and crosses of Wingdings that Word inserts. */
const WINGDINGS_CODES = "lnoqv§¨Øßàáâèûüýþ";
const WINGDINGS_GLYPHS = "●■□❑❖▪◻➢←→↑↓➔✗✓☒☑";
const UNCHANGED_SYMBOL_PATTERN = /[\s!#%&(-?[\]_{|}°±]/;

export function convertSymbols(text: string, font: string): string {
  return text.replace(/[!-\u00ff\uf020-\uf0ff]/g, (code) => convertSymbol(code, font));
}

/** Word stores a symbol either as its code, or as that code plus 0xF000. */
function convertSymbol(storedCode: string, font: string): string {
  const code = String.fromCharCode(storedCode.charCodeAt(0) & 0xff);
  if (/\s/.test(code)) return code;
  if (font === "wingdings") return WINGDINGS_GLYPHS[WINGDINGS_CODES.indexOf(code)] ?? REPLACEMENT_CHARACTER;
  if (!/^symbol/i.test(font)) return REPLACEMENT_CHARACTER;
  return SYMBOL_GLYPHS[SYMBOL_CODES.indexOf(code)] ?? UNCHANGED_SYMBOL_PATTERN.exec(code)?.[0] ?? REPLACEMENT_CHARACTER;
}
