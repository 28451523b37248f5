// A link to a guide has its key in the fragment, which a browser sends to no server.

const FRAGMENT_PREFIX = "#key=";

/** Also encodes the punctuation that a messaging app would leave out of a link, since the rest could be another key. */
export function createSharedUrl(key: string): string {
  const encodedKey = encodeURIComponent(key)
    .replaceAll("%2F", "/")
    .replace(/[!'()*]|[-./_~]$/g, (character) => `%${character.charCodeAt(0).toString(16).toUpperCase()}`);
  return location.origin + location.pathname + FRAGMENT_PREFIX + encodedKey;
}

/** Returns `undefined` if the address has no fragment, and `null` if that is not one of `createSharedUrl`. */
export function readSharedKey(): string | null | undefined {
  const { hash } = location;
  if (!hash) return undefined;
  try {
    return (hash.startsWith(FRAGMENT_PREFIX) && decodeURIComponent(hash.slice(FRAGMENT_PREFIX.length))) || null;
  } catch {
    return null;
  }
}

export function removeFragment(): void {
  const { hash, origin, pathname, search } = location;
  if (hash) history.replaceState(history.state, "", origin + pathname + search);
}

/** Puts a link that has failed in the address, for a reload. Its entry gets a state, which that of a new link lacks. */
export function keepFailedLink(key: string): void {
  history.replaceState(history.state ?? 0, "", createSharedUrl(key));
}
