// Helpers for the document.

export function getElement<T extends HTMLElement = HTMLElement>(id: string): T {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with id ${id}`);
  return element as T;
}

/** Parses the JSON that `tpir web` wrote into the `meta` element with `id`. */
export function readMetaJson<T>(id: string): T {
  return JSON.parse(getElement<HTMLMetaElement>(id).content);
}

/** Returns the absolute URL of the file that the `meta` element with `id` names. */
export function readMetaUrl(id: string): string {
  return new URL(getElement<HTMLMetaElement>(id).content, document.baseURI).href;
}
