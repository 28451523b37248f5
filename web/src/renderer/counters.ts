// CSS counters, with which Google Docs numbers its lists: `counter-reset`, `counter-increment` and `counter()`.

const ROMAN_DIGITS = ["", "i", "ii", "iii", "iv", "v", "vi", "vii", "viii", "ix"];

/** The value of each counter by its name. Elements in the scope of one counter share its object. */
type Counters = ReadonlyMap<string, { value: number }>;

/**
 * Returns the values that the `::before` of each element sees. `getStyle` returns the cascaded style of an element, if it
 * has one. The caller must check that no pseudo-element or conditional rule changes a counter.
 */
export function computeCounters(
  root: Element,
  getStyle: (element: Element) => CSSStyleDeclaration | undefined,
  needsValues: (element: Element) => boolean,
): Map<Element, Map<string, number>> {
  const values = new Map<Element, Map<string, number>>();
  /** Returns the counters of the next sibling. One that the parent has is not replaced for it. */
  const visitElement = (element: Element, earlier: Counters, inherited: Counters): Counters => {
    const style = getStyle(element);
    if (style?.display === "none" || element.hasAttribute("hidden")) return earlier;
    const [own, later] = [new Map(earlier), new Map(earlier)];
    const createCounter = (name: string, value: number): { value: number } => {
      const counter = { value };
      own.set(name, counter);
      if (!inherited.has(name)) later.set(name, counter);
      return counter;
    };
    for (const [name, value] of parseCounterList(style?.counterReset, 0)) createCounter(name, value);
    for (const [name, step] of parseCounterList(style?.counterIncrement, 1)) {
      (own.get(name) ?? createCounter(name, 0)).value += step;
    }
    if (needsValues(element)) values.set(element, new Map(Array.from(own, ([name, { value }]) => [name, value])));
    let childCounters: Counters = own;
    for (const child of element.children) childCounters = visitElement(child, childCounters, own);
    return later;
  };
  visitElement(root, new Map(), new Map());
  return values;
}

function parseCounterList(list = "", defaultNumber: number): [string, number][] {
  const matches = list === "none" ? [] : list.matchAll(/(\S+)(?: (-?\d+)(?!\S))?/g);
  return Array.from(matches, ([, name = "", number]) => [name, Number(number ?? defaultNumber)]);
}

/** Returns `undefined` for another style than those of Google Docs' lists, or a value outside its range here. */
export function formatCounter(value: number, style = "decimal"): string | undefined {
  const [, letterCase, alphabet] = /^(lower|upper)-(alpha|latin|roman)$/.exec(style) ?? [];
  if (style === "decimal") return String(value);
  if (!alphabet || value < 1 || value > 26) return undefined;
  const text = alphabet === "roman" ? "x".repeat(value / 10) + ROMAN_DIGITS[value % 10] : (value + 9).toString(36);
  return letterCase === "upper" ? text.toUpperCase() : text;
}
