// The keys of the lists that `tpir generate nearby` writes. Each postcode and each position has exactly one.

import { formatMessage, type MessageName } from "./localization.js";
import { settings } from "./settings.js";

/** crates/owner/editor/src/generate/nearby.rs has the same grid. */
const CELLS_PER_DEGREE = 20;
/** Far longer than it takes to compute a key, so that the time of its lookup does not depend on the position. */
const LOOKUP_DELAY_MS = 100;
/** The width of a cell. A position from an IP address can be wrong by hundreds of kilometres. */
export const MAX_POSITION_ERROR_KM = 5;
const POSITION_OPTIONS: PositionOptions = { timeout: 30_000, maximumAge: 60_000 };

const [postcodePrefix, cellPrefix] = [`${settings.nearbyPrefix}postcode/`, `${settings.nearbyPrefix}cell/`];

export interface LocatedCell {
  key: string;
  /** The browser's bound on the distance between the position and the reader. */
  errorKm: number;
}

export interface NearbyList {
  title: string;
  note: string;
  absenceMessage: MessageName;
  /** What the key is made of. */
  source: "postcode" | "position";
}

/**
 * Applies the rule of `normalize_postcode` in crates/owner/editor/src/generate/postcodes.rs. Nine digits are a ZIP+4 code,
 * whose list is that of its first five.
 */
export function createPostcodeKey(postcode: string): string {
  return (
    postcodePrefix +
    postcode
      .normalize("NFKC")
      .replace(/\p{Nd}/gu, convertToAsciiDigit)
      .replace(/[^\p{Alphabetic}\p{N}]/gu, "")
      .replace(/^(\d{5})\d{4}$/, "$1")
      .toUpperCase()
  );
}

/** Unicode encodes each script's digits in a row, from 0 to 9. */
function convertToAsciiDigit(digit: string): string {
  let value = 0;
  while (/\p{Nd}/u.test(String.fromCodePoint((digit.codePointAt(0) ?? 0) - value - 1))) value++;
  return String(value % 10);
}

/** Resolves at a fixed delay after the position has arrived, or to `undefined` if the browser gives none. */
export function locateCell(): Promise<LocatedCell | undefined> {
  return new Promise((resolve) => {
    const onPosition = ({ coords }: GeolocationPosition): void => {
      setTimeout(() => resolve({ key, errorKm: coords.accuracy / 1000 }), LOOKUP_DELAY_MS);
      const longitude = coords.longitude === 180 ? -180 : coords.longitude;
      const key =
        cellPrefix + [coords.latitude, longitude].map((degrees) => Math.floor(degrees * CELLS_PER_DEGREE)).join();
    };
    if (navigator.geolocation)
      navigator.geolocation.getCurrentPosition(onPosition, () => resolve(undefined), POSITION_OPTIONS);
    else resolve(undefined);
  });
}

/** Returns the page's text for the list `key`, or `undefined` if `key` is that of another record. */
export function describeNearbyKey(key: string): NearbyList | undefined {
  if (!settings.nearbyPrefix) return undefined;
  if (key.startsWith(postcodePrefix)) {
    const title = formatMessage("postcodeTitle", { postcode: key.slice(postcodePrefix.length) });
    return { title, note: formatNote("postcodeNote"), absenceMessage: "postcodeNotFound", source: "postcode" };
  }
  if (!key.startsWith(cellPrefix)) return undefined;
  return {
    title: formatMessage("cellTitle"),
    note: formatNote("cellNote"),
    absenceMessage: "cellNotFound",
    source: "position",
  };
}

function formatNote(originMessage: MessageName): string {
  return `${formatMessage(originMessage)} ${formatMessage("clinicPostcodeNote")}`;
}
