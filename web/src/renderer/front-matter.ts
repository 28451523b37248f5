// Front matter. Its delimiters are also Markdown's rules, and a line such as `Adults: 500 mg` is also YAML, so a block is
// hidden only if each of its lines can be a part of a YAML mapping whose keys start with a lower-case ASCII letter.

const BLOCK_PATTERN = /^---[ \t]*\r?\n(?=\S)((?:.*\r?\n)*?)(?:---|\.\.\.)[ \t]*(?:\r?\n|$)/;
/** Captures the value. YAML reserves the first characters that it excludes, such as the asterisk of emphasis. */
const ENTRY_PATTERN = /^[a-z_][\w .-]*:(?:$|[ \t]+([^\s*@`%].*))$/;

export function removeFrontMatter(source: string): string {
  const block = BLOCK_PATTERN.exec(source);
  return block && isMetadata(block[1] ?? "") ? source.slice(block[0].length) : source;
}

function isMetadata(block: string): boolean {
  /** The value on the line of the latest key. */
  let value: string | undefined;
  let followsBlankLine = false;
  for (const line of block.split("\n").map((line) => line.trimEnd())) {
    const entry = ENTRY_PATTERN.exec(line);
    const isComment = line.startsWith("#") && !line.startsWith("##");
    const isItem = value === "" && /^-(?: |$)/.test(line);
    const isContinuation =
      value !== undefined && line.startsWith(" ") && (!followsBlankLine || /^(?:$|[|>])/.test(value));
    if (entry) value = entry[1] ?? "";
    else if (line && !isComment && !isItem && !isContinuation) return false;
    followsBlankLine = !line;
  }
  return value !== undefined;
}
