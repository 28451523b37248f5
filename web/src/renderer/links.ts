// Links. Browsers resolve and connect to the hosts of anchors speculatively, which would reveal the record, so no
// destination is ever an `href`. The application decides what an activated link does.

import type { RenderOptions } from "./options.js";

const EXTERNAL_PROTOCOLS = ["https:", "http:", "mailto:", "tel:", "sms:", "geo:"];
/** The sanitizer gives every `id` this prefix. */
const ID_PREFIX = "user-content-";

function parseUrl(destination: string): URL | undefined {
  try {
    return new URL(destination.startsWith("//") ? `https:${destination}` : destination);
  } catch {
    return undefined;
  }
}

export function isExternalUrl(destination: string): boolean {
  return /^[a-z]+:./i.test(destination) && EXTERNAL_PROTOCOLS.includes(parseUrl(destination)?.protocol ?? "");
}

/** Makes `anchor` a link, unless `destination` is empty or has another protocol than the external ones. */
export function markLink(anchor: HTMLElement, destination: string): HTMLElement {
  const url = parseUrl(destination);
  anchor.removeAttribute("href");
  if (!destination || (url && !EXTERNAL_PROTOCOLS.includes(url.protocol))) return anchor;
  anchor.setAttribute("href", "#");
  anchor.dataset.destination = destination;
  if (url?.protocol === "tel:" && /^\P{L}+$/u.test(anchor.textContent ?? "")) anchor.dir = "ltr";
  return anchor;
}

function decodePath(path: string): string {
  try {
    return decodeURIComponent(path);
  } catch {
    return path;
  }
}

/** Reports each activation of a link in `root`. A link to a fragment scrolls to it, without changing the address. */
export function connectLinks(root: HTMLElement, { onExternalLink, onKeyLink }: RenderOptions): void {
  root.addEventListener("click", (event) => {
    const destination = (event.target as Element).closest<HTMLElement>("a[href]")?.dataset.destination;
    if (destination === undefined) return;
    event.preventDefault();
    const url = parseUrl(destination);
    if (url) return onExternalLink?.(url);
    if (!destination.startsWith("#")) return onKeyLink?.(decodePath(destination.replace(/^\.?\/|#.*/g, "")));
    const target = findFragmentTarget(root, decodePath(destination.slice(1)));
    if (!target) return;
    for (
      let section = target.closest("details");
      section;
      section = section.parentElement?.closest("details") ?? null
    ) {
      section.open = true;
    }
    if (!target.matches("a[href]")) target.tabIndex = -1;
    target.focus({ preventScroll: true });
    target.scrollIntoView();
  });
}

/** Returns the element with that `id` or anchor name, or else the heading for which GitHub generates that fragment. */
function findFragmentTarget(root: HTMLElement, fragment: string): HTMLElement | undefined {
  const target = root.querySelector<HTMLElement>(`#${CSS.escape(ID_PREFIX + fragment)}`);
  if (target) return target;
  const slugCounts = new Map<string, number>();
  for (const heading of root.querySelectorAll<HTMLElement>("[data-rank]")) {
    const text = (heading.textContent ?? "").trim().toLowerCase();
    const slug = text.replace(/[^\p{L}\p{M}\p{N}\p{Pc} -]/gu, "").replaceAll(" ", "-");
    const count = slugCounts.get(slug) ?? 0;
    slugCounts.set(slug, count + 1);
    if (fragment.toLowerCase() === (count ? `${slug}-${count}` : slug)) return heading;
  }
  return /^(?:top)?$/i.test(fragment) ? root : undefined;
}
