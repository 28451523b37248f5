// Compiles grammar.json, which finds the numbers that Unicode's bidirectional algorithm could reorder.

import grammar from "./grammar.json" with { type: "json" };

type PatternName = keyof typeof grammar.patterns;

export interface TextRange {
  start: number;
  end: number;
}

/** Text between right-to-left letters or directional marks. */
export interface Run {
  /** Whether the author has marked the run as left-to-right. */
  isMarked?: boolean;
  /** The parts that have one reading, from left to right. There is at least one. */
  pieces: TextRange[];
  /** Whether a reader could take the pieces in either order. */
  isAmbiguous: boolean;
}

function expandPattern(name: PatternName): string {
  return grammar.patterns[name].join("").replace(/<(\w+)>/g, (_, reference: PatternName) => expandPattern(reference));
}

function compilePattern(name: PatternName, flags = ""): RegExp {
  return new RegExp(expandPattern(name), `u${flags}`);
}

const RTL_PATTERN = compilePattern("rtl");
const STRONG_PATTERN = compilePattern("strong");
const MARKED_PATTERN = compilePattern("marked");
const NUMBER_PATTERN = compilePattern("number");
const SENTENCE_PATTERN = compilePattern("sentence");
const NUMBER_LIST_PATTERN = compilePattern("numberList");
const QUANTITY_PATTERN = compilePattern("quantity");
const RTL_PHRASE_PATTERN = new RegExp(`${RTL_PATTERN.source}(?:\\P{L}*?${RTL_PATTERN.source})*`, "gu");
const PARENTHESIS_PATTERN = compilePattern("parenthesis", "g");
const RUN_PATTERN = compilePattern("run", "g");
const PIECE_PATTERN = compilePattern("piece", "g");

export function hasRightToLeftText(text: string): boolean {
  return RTL_PATTERN.test(text);
}

/** Returns the direction of the first letter or directional mark of `text`, or `undefined` if it has none. */
export function findDirection(text: string): "ltr" | "rtl" | undefined {
  const character = STRONG_PATTERN.exec(text)?.[0];
  return character === undefined ? undefined : RTL_PATTERN.test(character) ? "rtl" : "ltr";
}

/** Returns whether `piece` has words and several numbers outside parentheses, as `500 mg every 8 hours` has. */
export function hasSeveralQuantities(piece: string): boolean {
  if (QUANTITY_PATTERN.exec(piece)?.[0] === piece) return false;
  const text = piece.replace(PARENTHESIS_PATTERN, "");
  const quantity = QUANTITY_PATTERN.exec(text);
  return quantity !== null && NUMBER_PATTERN.test(text.slice(quantity.index + quantity[0].length));
}

/** Returns the parts of `line` from one right-to-left word to another, with no left-to-right letter between them. */
export function listRightToLeftPhrases(line: string): TextRange[] {
  const phrases = [...line.matchAll(RTL_PHRASE_PATTERN)].filter(([text]) => /[^\p{L}\p{M}"'״׳]/u.test(text));
  return phrases.map(({ 0: text, index }) => ({ start: index, end: index + text.length }));
}

/** Returns the runs of `line`, which has no line break, in a block whose direction is `isRightToLeft`. */
export function listRuns(line: string, isRightToLeft: boolean): Run[] {
  return [...line.matchAll(RUN_PATTERN)].flatMap(({ 0: text, index }): Run[] => {
    if (MARKED_PATTERN.test(text)) {
      return [{ pieces: [{ start: index + 1, end: index + text.length - 1 }], isAmbiguous: false, isMarked: true }];
    }
    const pieces = listPieces(text, index);
    const [first, last] = [pieces[0], pieces.at(-1)];
    if (!first || !last) return [];
    const isWholeLine = text === line;
    if (isWholeLine && (!isRightToLeft || SENTENCE_PATTERN.test(text))) {
      return [{ pieces: [{ start: 0, end: line.length }], isAmbiguous: false }];
    }
    const isLeftToRightText = !NUMBER_PATTERN.test(text) || (!isRightToLeft && STRONG_PATTERN.test(text));
    if (isLeftToRightText) return [{ pieces: [{ start: first.start, end: last.end }], isAmbiguous: false }];
    return [{ pieces, isAmbiguous: pieces.length > 1 && !NUMBER_LIST_PATTERN.test(text) }];
  });
}

/** Returns the pieces of `text`, which has no directional mark, whatever the direction of its block. */
export function listWrittenPieces(text: string): TextRange[] {
  return [...text.matchAll(RUN_PATTERN)].flatMap((run) => listPieces(run[0], run.index));
}

function listPieces(run: string, runOffset: number): TextRange[] {
  return Array.from(run.matchAll(PIECE_PATTERN), ({ 0: piece, index }) => ({
    start: runOffset + index,
    end: runOffset + index + piece.length,
  }));
}

/** A symbol that touches a right-to-left letter joins that word to the piece, as Hebrew's hyphen after a prefix does. */
export function excludeConnectors(line: string, { start, end }: TextRange): TextRange {
  const isConnector = (offset: number, letterOffset: number): boolean =>
    /[\p{Pd}+*]/u.test(line.charAt(offset)) &&
    /\p{L}|\p{M}/u.test(line.charAt(letterOffset)) &&
    hasRightToLeftText(line.charAt(letterOffset));
  return { start: start + Number(isConnector(start, start - 1)), end: end - Number(isConnector(end - 1, end)) };
}
