// The Node.js floor.

import { createHash, randomUUID } from "node:crypto";
import { existsSync, lstatSync, readdirSync, readFileSync, readlinkSync } from "node:fs";
import { mkdir, open, readdir, readFile, rename, rm, stat, writeFile } from "node:fs/promises";
import { dirname, join, parse, resolve, sep } from "node:path";
import type { FloorStore, RootRecord } from "../types.js";
import { MAX_EXPORT_AGE_MS } from "./reservations.js";
import { UpdateQueue } from "./update-queue.js";

/** Other names, such as `.DS_Store`, are not floors. */
const FLOOR_NAME_PATTERN = /^v\d+-/;
const ROOT_RECORD_NAME_PATTERN = /^[^.].*\.record$/;
const FORMAT_1_PATTERN = /^v1-(?<tableId>.+)-(?<version>\d+)$/;
const FORMAT_2_PATTERN = /^v2-(?<tableId>.+)-(?<version>\d+)-[0-9a-f]{8}$/;
/** The limit of Linux. */
const MAX_LINK_COUNT = 40;

/**
 * Stores the floor as the highest version in the names of empty files. Node.js has no file locks, and this needs
 * none: a process creates the file of a higher version before it removes those of lower ones.
 *
 * A name ends with a checksum, so a damaged name is an error and never a lower version.
 *
 * Each root record is a file in the same directory.
 */
export class DirectoryFloorStore implements FloorStore {
  readonly #directory: string;
  readonly #tableId: string;
  #durableName = "";
  readonly #updates = new UpdateQueue((version) => this.#storeVersion(version));

  constructor(directory: string, tableId: string) {
    this.#directory = resolveLinks(directory);
    this.#tableId = tableId.toLowerCase();
  }

  raiseVersion(version: bigint): Promise<bigint> {
    return this.#updates.raiseVersion(version);
  }

  async exchangeReservations(name: string, bytes: Uint8Array | undefined): Promise<Uint8Array[]> {
    const directory = join(this.#directory, "reservations");
    if (bytes) {
      await mkdir(directory, { recursive: true, mode: 0o700 });
      await writeFile(join(directory, `${name}.tmp`), bytes);
      await rename(join(directory, `${name}.tmp`), join(directory, name));
    }
    const readExport = async (entryName: string): Promise<Uint8Array[]> => {
      const path = join(directory, entryName);
      // The clock may have stepped back.
      const isObsolete =
        entryName === name ? !bytes : Math.abs(Date.now() - (await stat(path)).mtimeMs) > MAX_EXPORT_AGE_MS;
      if (isObsolete) await rm(path);
      return isObsolete || entryName === name ? [] : [await readFile(path)];
    };
    // Other processes remove files at any time.
    const results = await Promise.allSettled((await readdir(directory).catch(() => [])).map(readExport));
    return results.flatMap((result) => (result.status === "fulfilled" ? result.value : []));
  }

  async #storeVersion(version: bigint): Promise<bigint> {
    await this.#createDirectory();
    const storedVersions = await this.#readVersions();
    const floor = findMaximum(version, storedVersions.values());
    if (floor === 0n) return floor;
    const floorName = formatName(this.#tableId, floor);
    // Another process's file may not be durable yet.
    if (floorName === this.#durableName && storedVersions.has(floorName)) return floor;
    await writeFile(join(this.#directory, floorName), "");
    await syncDirectory(this.#directory);
    this.#durableName = floorName;
    // Another process may have stored a higher version since the first listing.
    const currentVersions = await this.#readVersions();
    for (const [name, storedVersion] of currentVersions) {
      if (storedVersion <= floor && name !== floorName) await rm(join(this.#directory, name), { force: true });
    }
    return findMaximum(floor, currentVersions.values());
  }

  async addRootRecord({ name, bytes }: RootRecord): Promise<void> {
    await this.#createDirectory();
    const temporaryPath = join(this.#directory, `.${randomUUID()}.tmp`);
    await writeFile(temporaryPath, bytes, { flush: true });
    await rename(temporaryPath, join(this.#directory, name));
    await syncDirectory(this.#directory);
  }

  async readRootRecords(): Promise<RootRecord[]> {
    await this.#createDirectory();
    const names = (await readdir(this.#directory)).filter((name) => ROOT_RECORD_NAME_PATTERN.test(name));
    return Promise.all(names.map(async (name) => ({ name, bytes: await readFile(join(this.#directory, name)) })));
  }

  async #createDirectory(): Promise<void> {
    if (await mkdir(this.#directory, { recursive: true, mode: 0o700 })) await syncDirectory(dirname(this.#directory));
  }

  /** Returns this table's versions by file name. */
  async #readVersions(): Promise<Map<string, bigint>> {
    return parseVersions(this.#directory, this.#tableId, await readdir(this.#directory));
  }
}

function parseVersions(directory: string, tableId: string, names: string[]): Map<string, bigint> {
  const versions = new Map<string, bigint>();
  for (const name of names) {
    if (!FLOOR_NAME_PATTERN.test(name)) continue;
    const floor = parseName(name);
    if (!floor) throw new Error(`${join(directory, name)} has a damaged name or an unsupported format`);
    if (floor.tableId.toLowerCase() === tableId.toLowerCase()) versions.set(name, floor.version);
  }
  return versions;
}

function listNamesSync(directory: string): string[] {
  try {
    return readdirSync(directory);
  } catch (error) {
    if ((error as NodeJS.ErrnoException).code === "ENOENT") return [];
    throw error;
  }
}

/** The reads that precede an operation's requests. They do not use libuv's thread pool. */
export const SYNCHRONOUS_READS = {
  readVersion: (directories: string[], tableId: string): bigint =>
    findMaximum(
      0n,
      directories.flatMap((directory) => [...parseVersions(directory, tableId, listNamesSync(directory)).values()]),
    ),
  readRootRecords: (directories: string[]): RootRecord[] =>
    directories.flatMap((directory) =>
      listNamesSync(directory)
        .filter((name) => ROOT_RECORD_NAME_PATTERN.test(name))
        .map((name) => ({ name, bytes: readFileSync(join(directory, name)) })),
    ),
};

export interface AsynchronousReads {
  readVersion(directories: string[], tableId: string): Promise<bigint>;
  readRootRecords(directories: string[]): Promise<RootRecord[]>;
}

/** Returns the store in `<floorFile>.d`. If `floorFile` is a symbolic link, the directory is beside its target. */
export function openFloorStore(floorFile: string, tableId: string, reads: AsynchronousReads): FloorStore {
  const target = resolveLinks(floorFile);
  const store = new DirectoryFloorStore(`${target}.d`, tableId);
  // Release 0.3.0 has stored a floor beside the link.
  const hasLinkStore = isSymbolicLink(floorFile) && existsSync(`${floorFile}.d`);
  const linkStore = hasLinkStore ? new DirectoryFloorStore(`${floorFile}.d`, tableId) : undefined;
  const directories = (hasLinkStore ? [floorFile, target] : [target]).map((path) => resolveLinks(`${path}.d`));
  return {
    raiseVersion: async (version) => store.raiseVersion(linkStore ? await linkStore.raiseVersion(version) : version),
    exchangeReservations: (name, bytes) => store.exchangeReservations(name, bytes),
    addRootRecord: (record) => store.addRootRecord(record),
    readRootRecords: () => reads.readRootRecords(directories),
    readVersion: () => reads.readVersion(directories, tableId),
  };
}

/** Returns the absolute path without a symbolic link in any component. Neither the target nor its directory needs to exist. */
export function resolveLinks(path: string): string {
  let resolvedPath = parse(resolve(path)).root;
  const pendingNames = resolve(path).slice(resolvedPath.length).split(sep);
  let linkCount = 0;
  for (let name = pendingNames.shift(); name !== undefined; name = pendingNames.shift()) {
    const entryPath = join(resolvedPath, name);
    if (!isSymbolicLink(entryPath)) {
      resolvedPath = entryPath;
      continue;
    }
    if (++linkCount > MAX_LINK_COUNT) throw new Error(`${path} has too many levels of symbolic links`);
    const target = readlinkSync(entryPath);
    const { root } = parse(target);
    resolvedPath = resolve(resolvedPath, root);
    pendingNames.unshift(...target.slice(root.length).split(sep));
  }
  return resolvedPath;
}

function isSymbolicLink(path: string): boolean {
  try {
    return lstatSync(path).isSymbolicLink();
  } catch {
    // The store reports a path that it cannot use.
    return false;
  }
}

function formatName(tableId: string, version: bigint): string {
  const stem = `v2-${tableId}-${version}`;
  return `${stem}-${createHash("sha256").update(stem).digest("hex").slice(0, 8)}`;
}

function parseName(name: string): { tableId: string; version: bigint } | undefined {
  const format1Match = FORMAT_1_PATTERN.exec(name);
  const { tableId, version } = (format1Match ?? FORMAT_2_PATTERN.exec(name))?.groups ?? {};
  if (tableId === undefined || version === undefined) return undefined;
  const floor = { tableId, version: BigInt(version) };
  return format1Match || name === formatName(tableId, floor.version) ? floor : undefined;
}

function findMaximum(first: bigint, others: Iterable<bigint>): bigint {
  return [...others].reduce((maximum, version) => (version > maximum ? version : maximum), first);
}

async function syncDirectory(directory: string): Promise<void> {
  // Windows cannot fsync a directory.
  if (process.platform === "win32") return;
  const handle = await open(directory);
  await handle.sync().finally(() => handle.close());
}
