// Lists the rules of a record's own style sheets, for a screen with a light background.

import { SYMBOL_FONT_PATTERN } from "./symbol-fonts.js";
import { isTextFont } from "./text-fonts.js";

/** A reader sees the result of no rule with these media. */
const IGNORED_MEDIA_PATTERN = /^(?:only )?(?:print|speech)[^,]*$|^\(prefers-color-scheme: dark\)$/i;
/** These at-rules have no effect on a screen, or only through a declaration that is unsupported. */
const IGNORED_RULE_PATTERN = /^@(?:page|(?:-webkit-)?keyframes|property|layer [^{]*$)/;
/** `computeSpecificity` is exact for a selector without these. */
const COMPLEX_SELECTOR_PATTERN = /:(?:is|where|has)\(|:not\([^)]*[,(]| of /;
/** Each level of nested rules can multiply the length of a selector. */
const MAX_PARENT_SELECTOR_LENGTH = 500;
/** An escape, a string, or one character. */
const SELECTOR_TOKEN_PATTERN = /\\.|"(?:\\.|[^"])*"|./gs;

type FontDeclarations = Pick<CSSStyleDeclaration, "getPropertyValue">;

export interface StyleRule {
  /** Has no pseudo-element. */
  selector: string;
  /** Its name without the colons, or an empty string. */
  pseudoElement: string;
  style: CSSStyleDeclaration;
  specificity: number;
  /** Whether it depends on the device, or has an unknown rank in the cascade. */
  isConditional: boolean;
}

export interface StyleSheets {
  /** In the order of the cascade. */
  rules: StyleRule[];
  /** The lower-case names of the fonts whose glyphs a sheet defines. */
  fontNames: Set<string>;
  /** The lower-case names that a sheet defines as other names of known text fonts. */
  textFontAliases: Set<string>;
  /** An at-rule that may apply to any element. */
  unsupportedRule?: string;
}

export function readStyleSheets(root: Element): StyleSheets {
  const sheets: StyleSheets = { rules: [], fontNames: new Set(), textFontAliases: new Set() };
  const addRules = (rules: CSSRuleList, parentSelector: string, isConditional: boolean): void => {
    for (const rule of rules) {
      if (rule instanceof CSSMediaRule)
        addMediaRules(rule.cssRules, rule.media.mediaText, parentSelector, isConditional);
      else if (rule instanceof CSSFontFaceRule) addFontFace(sheets, rule.style, isConditional);
      else if (IGNORED_RULE_PATTERN.test(rule.cssText)) continue;
      else if ("style" in rule && !rule.cssText.startsWith("@")) {
        // The declarations after a nested rule are a rule without a selector.
        const { selectorText = "&", style, cssRules } = rule as CSSStyleRule;
        const selectors = splitSelectors(selectorText, parentSelector);
        for (const selector of selectors) sheets.rules.push(createRule(selector, style, isConditional));
        if (!cssRules?.length) continue;
        if (selectors.join().length > MAX_PARENT_SELECTOR_LENGTH) sheets.unsupportedRule = "&";
        else addRules(cssRules, selectors.join(), isConditional);
      } else if (/^@(?:supports|layer|container)/.test(rule.cssText)) {
        addRules((rule as CSSGroupingRule).cssRules, parentSelector, true);
      } else sheets.unsupportedRule = rule.cssText.split(/[ {]/)[0] ?? "";
    }
  };
  const addMediaRules = (rules: CSSRuleList, media: string, parentSelector: string, isConditional: boolean): void => {
    if (IGNORED_MEDIA_PATTERN.test(media)) return;
    addRules(rules, parentSelector, isConditional || !/^$|(?:^|, ?)(?:all|screen)(?:,|$)/i.test(media));
  };
  for (const element of root.querySelectorAll("style")) {
    // Safari before 16.4 cannot construct a sheet.
    if (!("replaceSync" in CSSStyleSheet.prototype)) return { ...sheets, unsupportedRule: "<style>" };
    const sheet = new CSSStyleSheet();
    sheet.replaceSync(element.textContent ?? "");
    addMediaRules(sheet.cssRules, element.getAttribute("media")?.trim() ?? "", ":root", false);
  }
  sheets.rules.sort((first, second) => first.specificity - second.specificity);
  return sheets;
}

function addFontFace(sheets: StyleSheets, face: FontDeclarations, isConditional: boolean): void {
  const [[name = ""], source] = [listFontNames(face), face.getPropertyValue("src")];
  if (!source) return;
  const isAlias =
    isTextFont(normalizeFontName(/^local\(([^)]*)\)$/.exec(source)?.[1] ?? "")) &&
    !(isConditional || face.getPropertyValue("unicode-range") || SYMBOL_FONT_PATTERN.test(name));
  (isAlias ? sheets.textFontAliases : sheets.fontNames).add(name);
}

export function listFontNames(style: FontDeclarations): string[] {
  return style.getPropertyValue("font-family").split(",").map(normalizeFontName);
}

function normalizeFontName(name: string): string {
  return name.normalize("NFKC").toLowerCase().replaceAll('"', "").trim();
}

/** Splits a selector list, and replaces each `&` with `parentSelector`. */
function splitSelectors(selectorList: string, parentSelector: string): string[] {
  const selectors = [""];
  let depth = 0;
  for (const [token] of selectorList.matchAll(SELECTOR_TOKEN_PATTERN)) {
    depth += Number(token === "(") - Number(token === ")");
    if (token === "," && depth === 0) selectors.push("");
    else selectors[selectors.length - 1] += token === "&" ? `:is(${parentSelector})` : token;
  }
  return selectors;
}

function createRule(fullSelector: string, style: CSSStyleDeclaration, isConditional: boolean): StyleRule {
  const [, subject = "", pseudoElement = ""] = /^(.*?)(?:::([^"]*))?$/s.exec(fullSelector) ?? [];
  const selector = subject.replace(/(?:^|[\s>+~])$/, "$&*");
  isConditional ||= COMPLEX_SELECTOR_PATTERN.test(selector);
  return { selector, pseudoElement, style, specificity: computeSpecificity(selector), isConditional };
}

function computeSpecificity(selector: string): number {
  const simpleSelectors = selector
    .replace(/\\.|"(?:\\.|[^"])*"| [is]\]/g, "")
    .replace(/:not\(|\([^)]*\)/g, (part) => (part === ":not(" ? " " : ""));
  const patterns = [/#/g, /[.[:]/g, /(?:^|[\s>+~])[a-z]/gi];
  return patterns.reduce((total, pattern) => 1000 * total + (simpleSelectors.match(pattern)?.length ?? 0), 0);
}
