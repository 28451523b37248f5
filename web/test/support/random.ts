// Seeded choices for generated guides.

import { createHash } from "node:crypto";

export function createItemPicker(seed: string): <T>(items: T[]) => T {
  let drawCount = 0;
  return <T>(items: T[]): T =>
    items[createHash("sha256").update(`${seed}/${drawCount++}`).digest().readUInt32LE() % items.length] as T;
}
