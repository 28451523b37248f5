// The packing of the page's lookup module.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { brotliCompressSync } from "node:zlib";
import { packModule, unpackModule } from "../page/module-packing.js";

const module = new Uint8Array(await readFile("wasm/lookup_module_bg.wasm"));

test("a packed module is a valid module that compresses better, and unpacks to the original", () => {
  const packed = new Uint8Array(packModule(module));
  assert.ok(WebAssembly.validate(packed));
  assert.ok(brotliCompressSync(packed).length < 0.92 * brotliCompressSync(module).length);
  assert.deepEqual(unpackModule(packed.buffer), module);
});

test("packing loses nothing of a truncated or damaged module", () => {
  for (let step = 0; step < 40; step++) {
    const bytes = module.slice(0, step * step * 241).map((byte, index) => (index % 9973 === step ? 0xff : byte));
    assert.deepEqual(unpackModule(new Uint8Array(packModule(bytes)).buffer), bytes);
  }
});
