// Bundles src/ into lib/. Phones download them, so the workers, which hold the bindings, are minified.

import { mkdir, writeFile } from "node:fs/promises";
import { type BuildOptions, build } from "esbuild";
import { BROWSER_TARGETS } from "./browser-targets.js";

const WORKER_OPTIONS: BuildOptions = { bundle: true, minify: true, target: BROWSER_TARGETS };

// The browser entry point imports its worker's source as a string.
const { outputFiles } = await build({
  ...WORKER_OPTIONS,
  entryPoints: ["src/workers/browser-main.ts"],
  format: "iife",
  // The bindings use it only to locate the module, which the worker receives compiled.
  define: { "import.meta.url": "undefined" },
  write: false,
});
await mkdir("generated", { recursive: true });
await writeFile("generated/browser-worker-source.js", `export default ${JSON.stringify(outputFiles?.[0]?.text)};\n`);
await writeFile("generated/browser-worker-source.d.ts", "declare const source: string;\nexport default source;\n");

await build({
  ...WORKER_OPTIONS,
  entryPoints: ["src/workers/node-main.ts"],
  outfile: "lib/node-worker.js",
  format: "esm",
  platform: "node",
});

await build({
  entryPoints: ["src/browser.ts", "src/node.ts"],
  outdir: "lib",
  bundle: true,
  splitting: true,
  minify: true,
  keepNames: true,
  packages: "external",
  format: "esm",
  target: "es2022",
});
