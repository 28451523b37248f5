import assert from "node:assert/strict";
import { mkdtemp, readdir, rename, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { afterEach, beforeEach, describe, test } from "node:test";
import { DirectoryFloorStore } from "tpir-client/node";

const TABLE_ID = "0123456789abcdef0123456789abcdef";

let directory: string;

function raiseVersion(version: bigint, tableId = TABLE_ID): Promise<bigint> {
  return new DirectoryFloorStore(directory, tableId).raiseVersion(version);
}

describe("the floor directory", () => {
  beforeEach(async () => {
    directory = await mkdtemp(join(tmpdir(), "tpir-floor-"));
  });

  afterEach(() => rm(directory, { recursive: true }));

  test("keeps the highest of concurrently stored floors, in one file", async () => {
    await Promise.all([9n, 100n, 3n, 10n, 99n].map((version) => raiseVersion(version)));
    assert.equal(await raiseVersion(5n), 100n);
    assert.equal(await raiseVersion(101n), 101n);
    assert.equal((await readdir(directory)).length, 1);
  });

  test("serves concurrent callers with one update", async () => {
    const store = new DirectoryFloorStore(directory, TABLE_ID);
    assert.deepEqual(await Promise.all([0n, 9n, 3n].map((version) => store.raiseVersion(version))), [9n, 9n, 9n]);
    assert.equal(await store.raiseVersion(10n), 10n);
  });

  test("refuses a name that is cut or changed, and keeps the file", async () => {
    await raiseVersion(1234n);
    let [name = ""] = await readdir(directory);
    const cutNames = Array.from({ length: name.length - 3 }, (_, index) => name.slice(0, -1 - index));
    for (const damagedName of [
      ...cutNames,
      name.replace("-1234", "-1034"),
      name.replace("abc", "abd"),
      `v9${name.slice(2)}`,
    ]) {
      await rename(join(directory, name), join(directory, damagedName));
      name = damagedName;
      await assert.rejects(raiseVersion(1n), /damaged name or an unsupported format/, name);
      assert.deepEqual(await readdir(directory), [name]);
    }
  });

  test("migrates a format 1 floor, and ignores other tables and other files", async () => {
    await writeFile(join(directory, `v1-${TABLE_ID}-13`), "");
    await writeFile(join(directory, ".DS_Store"), "");
    assert.equal(await raiseVersion(99n, "ff"), 99n);
    assert.equal(await raiseVersion(0n), 13n);
    assert.ok((await readdir(directory)).every((name) => !name.startsWith("v1-")));
    assert.deepEqual([await raiseVersion(12n, TABLE_ID.toUpperCase()), await raiseVersion(0n, "ff")], [13n, 99n]);
  });

  test("stores the floor again after its file is deleted", async () => {
    const store = new DirectoryFloorStore(directory, TABLE_ID);
    await store.raiseVersion(13n);
    await rm(directory, { recursive: true });
    await store.raiseVersion(13n);
    assert.equal(await raiseVersion(0n), 13n);
  });
});
