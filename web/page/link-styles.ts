// Gives the links of a drawn record the classes that style.css needs for fingers and for paper.

import { isExternalUrl } from "../src/renderer/links.js";

/** One letter with its marks, or a label such as `#` or `0–9`. */
const MAX_LETTER_LABEL_LENGTH = 3;

export function markLinks(container: HTMLElement): void {
  for (const link of container.querySelectorAll<HTMLElement>("a[data-destination]")) {
    const { destination = "" } = link.dataset;
    link.classList.toggle("external", isExternalUrl(destination) && link.textContent !== destination);
  }
  for (const block of container.querySelectorAll("p, li")) {
    const isLetterLink = (node: Node): boolean =>
      node instanceof HTMLAnchorElement && node.text.length <= MAX_LETTER_LABEL_LENGTH;
    const nodes = [...block.childNodes];
    // A short link in a sentence keeps its width, since a gap could split a number.
    if (nodes.every((node) => isLetterLink(node) || !/[\p{L}\p{N}]/u.test(node.textContent ?? ""))) {
      for (const link of nodes.filter(isLetterLink)) (link as Element).classList.add("letter");
    }
  }
}
