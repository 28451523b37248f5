// The text of a block as the reader sees it: one string, whatever inline elements divide it.

import type { TextRange } from "./grammar.js";

export const OBJECT_REPLACEMENT_CHARACTER = "\ufffc";
/** Any other element is a block, or has text that is not a part of its line. */
export const INLINE_SELECTOR =
  ":is(a, abbr, b, bdi, cite, code, del, dfn, em, i, ins, kbd, mark, q, s, samp, small, span, strong, sub, sup, time, u, var)" +
  ":not(.cell, .footnote-ref, .omitted, .callout-title)";

export interface InlineText {
  /** A child that is not inline is a line feed here, and an image or a notice is U+FFFC. */
  text: string;
  /** In document order. */
  nodes: (TextRange & { node: Text })[];
  /** Each follows the elements in it. */
  elements: (TextRange & { element: HTMLElement })[];
  /** The elements that are one character of `text`, in document order. */
  objects: (TextRange & { node: HTMLElement })[];
}

export interface TextEdit extends TextRange {
  replacement: string;
}

export function readInlineText(block: Element): InlineText {
  const inlineText: InlineText = { text: "", nodes: [], elements: [], objects: [] };
  const readChildren = (parent: Element): void => {
    for (const node of parent.childNodes) {
      const start = inlineText.text.length;
      if (node instanceof Text) {
        inlineText.text += node.data.replaceAll("\n", " ");
        inlineText.nodes.push({ node, start, end: inlineText.text.length });
      } else if (!(node instanceof HTMLElement) || node.hidden) continue;
      else if (node.matches(INLINE_SELECTOR)) {
        readChildren(node);
        inlineText.elements.push({ element: node, start, end: inlineText.text.length });
      } else {
        inlineText.text += node.matches("img, bdi, .footnote-ref") ? OBJECT_REPLACEMENT_CHARACTER : "\n";
        inlineText.objects.push({ node, start, end: start + 1 });
      }
    }
  };
  readChildren(block);
  return inlineText;
}

/** `edits` must not overlap. Each replacement goes into the node that has the character at the edit's start. */
export function applyEdits({ nodes }: InlineText, edits: TextEdit[]): void {
  const pendingEdits = [...edits].sort((first, second) => second.start - first.start);
  let keptStart = 0;
  for (const { node, start, end } of nodes) {
    if (keptStart <= start && (pendingEdits.at(-1)?.start ?? end) >= end) continue;
    let data = "";
    for (let edit = pendingEdits.at(-1); edit && edit.start < end; edit = pendingEdits.at(-1)) {
      data += node.data.slice(Math.max(0, keptStart - start), Math.max(0, edit.start - start)) + edit.replacement;
      keptStart = edit.end;
      pendingEdits.pop();
    }
    node.data = data + node.data.slice(Math.max(0, keptStart - start));
  }
}
