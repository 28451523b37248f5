// Where a line with text in both directions must break, so that its drawn order cannot be misread.

import { hasSeveralQuantities, listRightToLeftPhrases, type Run, type TextRange } from "./grammar.js";

const ALPHANUMERIC_PATTERN = /[\p{L}\p{N}]/gu;

/**
 * Returns the offsets of the breaks in `line`, in any order. The pieces of a run with two readings are on separate lines.
 * A phrase that runs against its line ends beside the text before it, and starts beside the text after it. It therefore
 * has a line of its own if that could put a number beside another's label.
 */
export function listLineBreaks(line: string, runs: Run[], isRightToLeft: boolean): number[] {
  const pieces = runs.flatMap((run) => run.pieces);
  const offsets = runs.flatMap((run) => (run.isAmbiguous ? run.pieces.slice(1).map(({ start }) => start) : []));
  let phrases: TextRange[] = [];
  if (isRightToLeft) {
    for (const run of runs.filter(({ isAmbiguous }) => isAmbiguous)) offsets.push(...listSignOffsets(line, run));
    const unmarkedPieces = runs.flatMap((run) => (run.isMarked ? [] : run.pieces));
    phrases = unmarkedPieces.filter(({ start, end }) => hasSeveralQuantities(line.slice(start, end)));
  } else if (/\p{N}/u.test(line)) phrases = listRightToLeftPhrases(line);
  let pieceIndex = 0;
  for (const { start, end } of phrases) {
    while ((pieces[pieceIndex]?.start ?? end) < end) pieceIndex++;
    // Punctuation stays on the line of the phrase that it ends.
    offsets.push(start, Math.min(findAlphanumeric(line, end), pieces[pieceIndex]?.start ?? line.length));
  }
  const textStart = Math.min(findAlphanumeric(line, 0), pieces[0]?.start ?? line.length);
  const pieceEnds = new Set(pieces.map(({ end }) => end));
  const includeOpener = (offset: number): number =>
    offset - Number(/[\p{Ps}\p{Pi}"]/u.test(line.charAt(offset - 1)) && !pieceEnds.has(offset));
  return [...new Set(offsets.filter((offset) => offset > textStart && offset < line.length).map(includeOpener))];
}

/**
 * Returns the offset of each dash or plus that follows a piece of `run` that starts with a digit. At the end of a
 * right-to-left line, it would be drawn where the sign of that piece is, so it has a line of its own.
 */
function listSignOffsets(line: string, { pieces }: Run): number[] {
  return pieces.slice(0, -1).flatMap(({ start, end }, index) => {
    const signIndex = line.slice(end, pieces[index + 1]?.start).search(/[\p{Pd}+−]/u);
    return signIndex >= 0 && /^[.,٫]?\p{N}/u.test(line.slice(start, end)) ? [end + signIndex] : [];
  });
}

/** Returns the length of `line` if it has no letter or digit from `offset` on. */
function findAlphanumeric(line: string, offset: number): number {
  ALPHANUMERIC_PATTERN.lastIndex = offset;
  return ALPHANUMERIC_PATTERN.exec(line)?.index ?? line.length;
}
