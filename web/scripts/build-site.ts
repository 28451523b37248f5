// Bundles page/ into dist/site. `tpir web` later fills in the placeholders of index.html.

import { copyFile, readdir, readFile, writeFile } from "node:fs/promises";
import { gzipSync } from "node:zlib";
import { build } from "esbuild";

const OUTPUT_DIRECTORY = "dist/site";

await build({
  entryPoints: ["page/main.ts", "page/style.css", "page/icon.svg"],
  outdir: OUTPUT_DIRECTORY,
  loader: { ".svg": "copy" },
  bundle: true,
  minify: true,
  format: "esm",
  target: ["chrome103", "firefox100", "safari16"],
});
await copyFile("wasm/tpir_wasm_bg.wasm", `${OUTPUT_DIRECTORY}/tpir_wasm_bg.wasm`);
for (const name of await readdir(OUTPUT_DIRECTORY)) {
  const path = `${OUTPUT_DIRECTORY}/${name}`;
  await writeFile(`${path}.gz`, gzipSync(await readFile(path), { level: 9 }));
}
await copyFile("page/index.html", `${OUTPUT_DIRECTORY}/index.html`);
