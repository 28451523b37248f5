// Tells emphasis from the multiplication signs and footnote marks that Markdown also parses as emphasis.

/** The text around and inside a pair of emphasis delimiters. */
export interface EmphasisContext {
  before: string;
  content: string;
  after: string;
}

export function isIntendedEmphasis(type: "emphasis" | "strong", { before, content, after }: EmphasisContext): boolean {
  // `(*) or (*)` and `"*" or "*"` are two marks.
  if (/^[^([{]*[)\]}]|[([{][^)\]}]{0,200}$|^["'”’,;/]+\s/u.test(content)) return false;
  const startsWord = /(?:^|[\s\p{Ps}\p{Pi}"'*_|])$/u.test(before);
  if (type === "strong") {
    // Chinese and Japanese have no spaces between words, and Arabic joins prefixes to them.
    const followsCaselessText = /[^\p{N}\p{Ll}\p{Lu}\p{Pe}]$/u.test(before) && !/^[-+\p{N}\p{Ps}]/u.test(content);
    return (startsWord || followsCaselessText) && !/^\p{N}/u.test(after);
  }
  const endsWord = /^(?:$|[\s\p{Pe}\p{Pf}"'*_|]|[.,،;؛:!?؟。](?!\p{N}))/u.test(after);
  const isProduct =
    (/\p{N} $/u.test(before) && /^\p{N}/u.test(content)) || (/\p{N}$/u.test(content) && /^ \p{N}/u.test(after));
  const spansSentences = /[.!?؟]\s|\n| {3}/.test(content);
  return startsWord && endsWord && !isProduct && !spansSentences;
}
