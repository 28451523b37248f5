// Chooses how a record's text is shown.

import { createElement } from "../dom.js";
import { isolateValues } from "./direction.js";
import { renderJson } from "./json.js";
import { renderMarkdown } from "./markdown.js";

export function renderText(text: string): HTMLElement {
  const container = createElement("div", {}, [renderStructure(text)]);
  for (const block of container.querySelectorAll("p, h3, h4, h5, h6, th, td, dt")) isolateValues(block);
  return container;
}

function renderStructure(text: string): HTMLElement {
  try {
    return renderJson(text) ?? renderMarkdown(text);
  } catch {
    // Both parsers are recursive, so extreme nesting overflows the stack.
    return createElement("p", {}, [text]);
  }
}
