// Helpers for the document. Strings are only ever inserted as text.

export function createElement<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  properties: Partial<HTMLElementTagNameMap[Tag]> = {},
  children: Iterable<Node | string> = [],
): HTMLElementTagNameMap[Tag] {
  const element = Object.assign(document.createElement(tag), properties);
  for (const child of children) element.append(child);
  return element;
}

/** Replaces `element` with a `tag` element that has its children and attributes. */
export function renameElement(element: Element, tag: string): HTMLElement {
  const replacement = element.ownerDocument.createElement(tag);
  for (const { name, value } of element.attributes) {
    // The page's policy forbids `style` attributes.
    if (name === "style") replacement.style.cssText = value;
    else replacement.setAttribute(name, value);
  }
  while (element.firstChild) replacement.append(element.firstChild);
  element.replaceWith(replacement);
  return replacement;
}
