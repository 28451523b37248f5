// Bundles src/ into lib/.

import { mkdir, readFile, writeFile } from "node:fs/promises";
import { build } from "esbuild";
import { bundleWorker } from "./bundle-worker.js";

/** The entry points import these strings, because an application's bundler would leave separate files behind. */
async function writeStringModule(name: string, text: string): Promise<void> {
  await writeFile(`generated/${name}.js`, `export default ${JSON.stringify(text)};\n`);
  await writeFile(`generated/${name}.d.ts`, "declare const text: string;\nexport default text;\n");
}

await mkdir("generated", { recursive: true });
await writeStringModule("browser-worker-source", await bundleWorker("src/workers/browser-main.ts", { format: "iife" }));
await writeStringModule("node-worker-source", await bundleWorker("src/workers/node-main.ts", { platform: "node" }));
await writeStringModule("module-base64", await readFile("wasm/tpir_wasm_bg.wasm", "base64"));

await build({
  entryPoints: ["src/browser.ts", "src/browser-development.ts", "src/node.ts"],
  outdir: "lib",
  bundle: true,
  splitting: true,
  minify: true,
  keepNames: true,
  packages: "external",
  format: "esm",
  target: "es2022",
});
