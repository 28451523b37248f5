// The Node.js floor.

import { mkdir, open, readdir, rm, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import type { FloorStore } from "./types.js";

const FORMAT_VERSION = 1;

/**
 * Stores the floor as the highest version in the names of empty files. Node.js has no file locks, and this needs
 * none: a process creates the file of a higher version before it removes those of lower ones.
 */
export class DirectoryFloorStore implements FloorStore {
  readonly #directory: string;
  readonly #namePrefix: string;
  #durableVersion = 0n;

  constructor(directory: string, tableId: string) {
    this.#directory = directory;
    this.#namePrefix = `v${FORMAT_VERSION}-${tableId}-`;
  }

  async raiseVersion(version: bigint): Promise<bigint> {
    if (await mkdir(this.#directory, { recursive: true, mode: 0o700 })) await syncDirectory(dirname(this.#directory));
    if (version > this.#durableVersion) {
      await writeFile(this.#getPath(version), "");
      await syncDirectory(this.#directory);
      this.#durableVersion = version;
    }
    let floor = version;
    for (const name of await readdir(this.#directory)) {
      if (!name.startsWith(this.#namePrefix)) continue;
      const storedVersion = BigInt(name.slice(this.#namePrefix.length));
      if (storedVersion > floor) floor = storedVersion;
      if (storedVersion < version) await rm(this.#getPath(storedVersion), { force: true });
    }
    return floor;
  }

  #getPath(version: bigint): string {
    return join(this.#directory, this.#namePrefix + version);
  }
}

async function syncDirectory(directory: string): Promise<void> {
  // Windows cannot fsync a directory.
  if (process.platform === "win32") return;
  const handle = await open(directory);
  await handle.sync().finally(() => handle.close());
}
