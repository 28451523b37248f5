// The colours of a record.

/** Red, green and blue from 0 to 255, and alpha from 0 to 1. */
export type Color = [number, number, number, number];

export const BLACK: Color = [0, 0, 0, 1];
export const WHITE: Color = [255, 255, 255, 1];
export const LINK_COLOR: Color = [0, 0, 238, 1];
/** Text whose channels all differ by less than this from those of its background may be meant as hidden. */
const MIN_CHANNEL_DIFFERENCE = 48;

let parser: CanvasRenderingContext2D | null | undefined;

/** Returns `undefined` unless `value` is a colour in sRGB. */
export function parseColor(value: string): Color | undefined {
  if (/^(?:windowtext|canvastext)$/i.test(value)) return BLACK;
  parser ??= document.createElement("canvas").getContext("2d");
  if (!parser) return undefined;
  // An invalid value leaves this gradient in place.
  parser.fillStyle = parser.createLinearGradient(0, 0, 0, 0);
  parser.fillStyle = value;
  const text = String(parser.fillStyle);
  if (text.startsWith("rgba(")) return text.slice(5, -1).split(",").map(Number) as Color;
  if (!text.startsWith("#")) return undefined;
  return [...[1, 3, 5].map((index) => Number.parseInt(text.slice(index, index + 2), 16)), 1] as Color;
}

/** Returns the opaque colour of `color` over `background`. */
export function blendColors(color: Color, background: Color): Color {
  const alpha = color[3];
  return background.map((channel, index) =>
    index < 3 ? alpha * (color[index] ?? 0) + (1 - alpha) * channel : 1,
  ) as Color;
}

export function areSimilar(first: Color, second: Color, maxDifference = MIN_CHANNEL_DIFFERENCE): boolean {
  return first.every((channel, index) => Math.abs(channel - (second[index] ?? 0)) < maxDifference);
}

export function formatColor(color: Color): string {
  return `rgba(${color})`;
}

/** Returns black or white, whichever can be read on `background`. */
export function selectReadableColor([red, green, blue]: Color): Color {
  return 0.3 * red + 0.6 * green + 0.1 * blue < 128 ? WHITE : BLACK;
}
