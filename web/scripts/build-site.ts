// Bundles page/ into dist/site. `tpir web` later fills in the remaining placeholders of index.html.

import { createHash } from "node:crypto";
import { copyFile, readdir, readFile, writeFile } from "node:fs/promises";
import { gzipSync } from "node:zlib";
import { type BuildOptions, build, type Plugin } from "esbuild";
import messages from "../page/messages.json" with { type: "json" };
import rendererMessages from "../src/renderer/messages.json" with { type: "json" };
import { BROWSER_TARGETS } from "./browser-targets.js";

const OUTPUT_DIRECTORY = "dist/site";
const COMMON_OPTIONS: BuildOptions = { bundle: true, minify: true, target: BROWSER_TARGETS };
/** The page loads the package's build of the renderer as a module of its own. */
const EXTERNAL_RENDERER_PLUGIN: Plugin = {
  name: "external-renderer",
  setup: ({ onResolve }) =>
    onResolve({ filter: /\/renderer\/index\.js$/ }, () => ({ path: "./renderer.js", external: true })),
};

async function buildHtml(): Promise<string> {
  const { outputFiles } = await build({ ...COMMON_OPTIONS, entryPoints: ["page/inline.ts"], write: false });
  const script = outputFiles[0]?.text ?? "";
  return (await readFile("page/index.html", "utf8"))
    .replace(/\s*<!--.*?-->/gs, "")
    .replace(/data-message>(\w+)</g, (_, name: keyof typeof messages) => {
      const text = messages[name];
      if (typeof text !== "string" || /[<&]/.test(text)) throw new Error(`message ${name} cannot be static text`);
      return `data-message="${name}">${text}<`;
    })
    .replace("%INLINE_SCRIPT_HASH%", `sha256-${createHash("sha256").update(script).digest("base64")}`)
    .replace("<script data-inline>", () => `<script>${script}`);
}

await build({
  ...COMMON_OPTIONS,
  entryPoints: ["page/main.ts", "page/preview.ts", "page/style.css", "page/icon.svg"],
  outdir: OUTPUT_DIRECTORY,
  loader: { ".svg": "copy" },
  format: "esm",
  plugins: [EXTERNAL_RENDERER_PLUGIN],
});
await copyFile("lib/renderer.js", `${OUTPUT_DIRECTORY}/renderer.js`);
await copyFile("wasm/tpir_wasm_bg.wasm", `${OUTPUT_DIRECTORY}/tpir_wasm_bg.wasm`);
for (const name of await readdir(OUTPUT_DIRECTORY)) {
  const path = `${OUTPUT_DIRECTORY}/${name}`;
  await writeFile(`${path}.gz`, gzipSync(await readFile(path), { level: 9 }));
}
await writeFile(
  `${OUTPUT_DIRECTORY}/messages.json`,
  `${JSON.stringify({ ...messages, ...rendererMessages }, null, 2)}\n`,
);
await writeFile(`${OUTPUT_DIRECTORY}/index.html`, await buildHtml());
