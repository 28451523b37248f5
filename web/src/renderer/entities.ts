// The build uses this module for the `entities` package, whose table of names is a third of the Markdown parser's size.
// The browser has the same table.

import { sanitizeHtml } from "./sanitizer.js";

/** Parsing a document for each reference would be slow. */
const MAX_CACHE_SIZE = 4096;
const decodedReferences = new Map<string, string>();

/** Decodes one named character reference, such as `&micro;`. Returns `reference` if HTML has no such name. */
export function decodeHTMLStrict(reference: string): string {
  let decoded = decodedReferences.get(reference);
  if (decoded === undefined) {
    // The parser drops leading white space, and reads `&notit;` as `&not` and `it;`.
    const text = sanitizeHtml(`<p>${reference}`).textContent ?? "";
    decoded = text.length > 1 && text.endsWith(";") ? reference : text;
    if (decodedReferences.size >= MAX_CACHE_SIZE) decodedReferences.clear();
    decodedReferences.set(reference, decoded);
  }
  return decoded;
}
