// Chooses how a record's text is shown.

import { createElement } from "../dom.js";
import { renderJson } from "./json.js";
import { renderMarkdown } from "./markdown.js";

export function renderText(text: string): HTMLElement {
  try {
    return renderJson(text) ?? renderMarkdown(text);
  } catch {
    // Both parsers are recursive, so extreme nesting overflows the stack.
    return createElement("p", {}, [text]);
  }
}
