// Reads the CSS that an HTML record declares for its elements. None of it is applied to the page.

/** A longer list would make the cascade slow. An element without a rule counts as one whose style is unknown. */
const MAX_MATCH_COUNT = 200_000;
/** The classes that markdown.ts writes around text. */
const OWN_CLASS_PATTERN =
  /^(?:callout-(?:title|note|tip|important|warning|caution)|footnote(?:s|-item|-ref|-backref))$/;

export interface ElementStyle {
  /** Belongs to no element of the page, so its URLs are never requested. */
  declaration: CSSStyleDeclaration;
  /** Whether a class or a tag may have a style that the record does not contain. */
  isIncomplete: boolean;
}

/** Returns the declarations that the record's own sheets give to each element, in the order of the cascade. */
export function matchStyleRules(root: Element): Map<Element, string> {
  const rules = [...root.querySelectorAll("style:not([media]), style[media=all], style[media=screen]")]
    .flatMap((sheet) => parseStyleRules(sheet.textContent ?? ""))
    .flatMap(({ selectorText, style }) =>
      selectorText
        .split(/,(?![^(]*\))/)
        .map((selector) => ({ selector, cssText: style.cssText, specificity: computeSpecificity(selector) })),
    )
    .sort((first, second) => first.specificity - second.specificity);
  const declarations = new Map<Element, string>();
  let matchCount = 0;
  for (const { selector, cssText } of rules) {
    // A comma in a string divides a selector into invalid ones.
    const elements = CSS.supports(`selector(${selector})`) ? root.querySelectorAll(selector) : [];
    matchCount += elements.length;
    if (matchCount > MAX_MATCH_COUNT) return new Map();
    for (const element of elements) declarations.set(element, (declarations.get(element) ?? "") + cssText);
  }
  return declarations;
}

/**
 * Returns a test of whether an element depends on a sheet that the record lacks. It does if no sheet of the record names
 * one of its classes. The `body` also does if the record refers to another sheet. The selector `[class]` declares that
 * the record's sheets are complete.
 */
export function createAbsentStyleTest(root: Element): (element: Element) => boolean {
  const source = Array.from(root.querySelectorAll("style"), (sheet) => sheet.textContent).join("\n");
  if (/\[class\]\s*\{/.test(source)) return () => false;
  const classNames = new Set(Array.from(source.matchAll(/\.([-\w\u0080-\uffff]+)/g), ([, name]) => name));
  const refersToSheet = /@import/i.test(source) || root.querySelector("link[rel~=stylesheet i]") !== null;
  return (element) =>
    (refersToSheet && element.matches("body")) ||
    [...element.classList].some((name) => !classNames.has(name) && !OWN_CLASS_PATTERN.test(name));
}

/** Leaves out conditional rules, such as those for print. Safari before 16.4 cannot construct a sheet, and finds none. */
function parseStyleRules(source: string): CSSStyleRule[] {
  if (!("replaceSync" in CSSStyleSheet.prototype)) return [];
  const sheet = new CSSStyleSheet();
  sheet.replaceSync(source);
  return [...sheet.cssRules].filter((rule) => rule instanceof CSSStyleRule);
}

function computeSpecificity(selector: string): number {
  const patterns = [/#/g, /[.[:]/g, /(?:^|[\s>+~])[a-z]/gi];
  return patterns.reduce((total, pattern) => 1000 * total + (selector.match(pattern)?.length ?? 0), 0);
}

/** Returns `undefined` if nothing styles `element`. `ruleText` is its entry of `matchStyleRules`. */
export function readElementStyle(element: Element, ruleText: string, isKnownTag: boolean): ElementStyle | undefined {
  const face = element.getAttribute("face");
  const cssText = (face ? `font-family: ${face};` : "") + ruleText + (element.getAttribute("style") ?? "");
  const isIncomplete = !ruleText && (!isKnownTag || element.hasAttribute("class"));
  if (!cssText && !isIncomplete) return undefined;
  const declaration = document.createElement("span").style;
  declaration.cssText = cssText;
  return { declaration, isIncomplete };
}
