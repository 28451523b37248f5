// Keeps apart the text that only a dropped style separates. Without its margin, the bullet of `- 25 °C` would be a sign.

import { convertToPixels } from "./allowed-styles.js";
import { EM_SPACE, REPLACEMENT_CHARACTER } from "./characters.js";
import { readInlineText } from "./inline-text.js";
import type { ElementStyles } from "./styles.js";

/** The width of a space. */
const MIN_GAP_PX = 4;

type Edge = "start" | "end";

/** Inserts a line break or a wide space at each edge of an inline element of `block` that the record's CSS sets apart. */
export function separateBoxes(block: Element, styles: ElementStyles): void {
  const { text, elements } = readInlineText(block);
  const listDeclarations = (element: Element | null): CSSStyleDeclaration[] => {
    const style = element && styles.get(element);
    return style ? [style.declaration, ...style.conditionalStyles] : [];
  };
  const [textStart, textEnd] = [text.length - text.trimStart().length, text.trimEnd().length];
  const isRightToLeft = block.closest("[dir]")?.getAttribute("dir")?.toLowerCase() === "rtl";
  const separatedOffsets = new Set<number>();
  const separate = (element: Element, edge: Edge, offset: number, separator: Node | string): void => {
    const isMarked = [text[offset - 1], text[offset]].some(
      (other) => other === REPLACEMENT_CHARACTER || other === "\n",
    );
    if (offset <= textStart || offset >= textEnd || isMarked || separatedOffsets.has(offset)) return;
    separatedOffsets.add(offset);
    element[edge === "start" ? "before" : "after"](separator);
  };
  for (const { element, ...range } of elements) {
    const declarations = listDeclarations(element);
    const isBlock =
      declarations.some(({ display }) => /^(?:block|flex|grid|flow-root|list-item|table)/.test(display)) ||
      listDeclarations(element.parentElement).some(({ display }) => /flex|grid|table|box/.test(display));
    for (const edge of ["start", "end"] as const) {
      if (isBlock) separate(element, edge, range[edge], element.ownerDocument.createElement("br"));
      else if (declarations.some((declaration) => hasGap(declaration, edge, isRightToLeft))) {
        separate(element, edge, range[edge], EM_SPACE);
      }
    }
  }
}

function hasGap(declaration: CSSStyleDeclaration, edge: Edge, isRightToLeft: boolean): boolean {
  const { display, position, cssFloat, width, minWidth } = declaration;
  const isSized = /^inline-/.test(display) && [width, minWidth].some(isWide);
  if (isSized || /absolute|fixed/.test(position) || /left|right|inline/.test(cssFloat)) return true;
  const sides = [(edge === "start") === isRightToLeft ? "right" : "left", `inline-${edge}`];
  return sides.some((side) =>
    ["margin", "padding"].some((box) => isWide(declaration.getPropertyValue(`${box}-${side}`))),
  );
}

/** A length that is computed by a function counts as wide. */
function isWide(length: string): boolean {
  return length.includes("(") || convertToPixels(length) >= MIN_GAP_PX;
}
