// Runs the code that draws results and guides once on fixed text, while the reader waits for the network or types.
// A browser compiles functions and regular expressions, and loads locale data and fonts, on their first use.

import { createElement } from "../src/renderer/elements.js";
import type * as Renderer from "../src/renderer/index.js";
import { renderTitle } from "../src/renderer/title.js";
import { formatByteCount } from "./localization.js";

/** The dash makes it a string of two bytes per character, for which a regular expression is compiled separately. */
const SAMPLE_TITLES = ["Dose: 1 000 mg", "Dose – 1 000 mg"];

export function warmUpDrawing({ renderRecord }: typeof Renderer): void {
  formatByteCount(0);
  // It is removed before the browser paints.
  const container = document.body.appendChild(createElement("div"));
  for (const title of SAMPLE_TITLES) {
    const value = new TextEncoder().encode(`# ${title}\n\n- **${title}**\n- [${title}](a)\n\n${title}.`);
    for (const format of ["text", "markdown"] as const) renderRecord(container, { value, format });
    // The page's script has its own copy of this function.
    renderTitle(container.appendChild(createElement("h2")), title);
    container.getBoundingClientRect();
  }
  container.remove();
}
