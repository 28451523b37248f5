// Bundles the browser's worker into a module that exports its source as a string.

import { mkdir, writeFile } from "node:fs/promises";
import { build } from "esbuild";
import { BROWSER_TARGETS } from "./browser-targets.js";

const { outputFiles } = await build({
  entryPoints: ["src/workers/browser-main.ts"],
  bundle: true,
  minify: true,
  format: "iife",
  target: BROWSER_TARGETS,
  // The bindings use it only to locate the module, which the worker receives compiled.
  define: { "import.meta.url": "undefined" },
  write: false,
});
await mkdir("generated", { recursive: true });
await writeFile("generated/browser-worker-source.js", `export default ${JSON.stringify(outputFiles[0]?.text)};\n`);
await writeFile("generated/browser-worker-source.d.ts", "declare const source: string;\nexport default source;\n");
