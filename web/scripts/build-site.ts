// Bundles page/ into dist/site. `tpir web` later fills in the remaining placeholders of index.html.

import { createHash } from "node:crypto";
import { mkdir, readFile, writeFile } from "node:fs/promises";
import { resolve } from "node:path";
import { brotliCompressSync, gzipSync } from "node:zlib";
import { type BuildOptions, build, type Plugin } from "esbuild";
import messages from "../page/messages.json" with { type: "json" };
import { packModule } from "../page/module-packing.js";
import rendererMessages from "../src/renderer/messages.json" with { type: "json" };
import { BROWSER_TARGETS } from "./browser-targets.js";
import { bundleWorker } from "./bundle-worker.js";

const OUTPUT_DIRECTORY = "dist/site";
const COMMON_OPTIONS: BuildOptions = { bundle: true, minify: true, target: BROWSER_TARGETS };
/** `NAME_HASH_LENGTH` in the relay, which lets browsers keep such files for good. */
const NAME_HASH_LENGTH = 16;

/** Gives the worker the bindings of the two parts of the module, instead of those of the whole. */
const SPLIT_MODULE_PLUGIN: Plugin = {
  name: "split-module",
  setup: ({ onResolve }) =>
    onResolve({ filter: /\/tpir_wasm\.js$/ }, ({ importer }) => ({
      path: resolve(importer.endsWith("search-bindings.ts") ? "wasm/search_module.js" : "wasm/lookup_module.js"),
    })),
};

/** Makes the inline script and the main one share the copy of the English messages in index.html. */
const SHARED_MESSAGES_PLUGIN: Plugin = {
  name: "shared-messages",
  setup: ({ onLoad }) =>
    onLoad({ filter: /[\\/]page[\\/]messages\.json$/ }, () => ({
      contents: 'export default JSON.parse(document.getElementById("english-messages").text)',
    })),
};

async function writeCompressedFiles(name: string, content: Uint8Array | string): Promise<string> {
  const path = `${OUTPUT_DIRECTORY}/${name}`;
  await writeFile(path, content);
  await writeFile(`${path}.gz`, gzipSync(content, { level: 9 }));
  await writeFile(`${path}.br`, brotliCompressSync(content));
  return name;
}

/** Returns the file's name, which has the hash of `content` before the extension of `plainName`. */
function writeAsset(plainName: string, content: Uint8Array | string): Promise<string> {
  const hash = createHash("sha256").update(content).digest("hex").slice(0, NAME_HASH_LENGTH);
  return writeCompressedFiles(plainName.replace(".", `.${hash}.`), content);
}

async function bundleFile(entryPoint: string, options: BuildOptions = {}): Promise<string> {
  const { outputFiles } = await build({ ...COMMON_OPTIONS, ...options, entryPoints: [entryPoint], write: false });
  return outputFiles[0]?.text ?? "";
}

/** The page takes its worker from index.html, and the preview has the package's build of the renderer. */
const PAGE_PLUGIN: Plugin = {
  name: "page",
  setup({ onResolve, onLoad }) {
    onResolve({ filter: /\/renderer\/index\.js$/ }, () => ({ path: resolve("lib/renderer.js") }));
    onLoad({ filter: /browser-worker-source\.js$/ }, () => ({
      contents: 'export default document.getElementById("worker-source").text',
    }));
  },
};

/** `assetNames` maps the plain names in index.html to the URLs of the files. */
async function buildHtml(assetNames: Map<string, string>, rendererSource: string): Promise<string> {
  const script = await bundleFile("page/inline.ts", {
    plugins: [SHARED_MESSAGES_PLUGIN],
    define: { LOADER_SOURCE: JSON.stringify(await bundleFile("page/loader-main.ts")) },
  });
  const style = await bundleFile("page/style.css");
  const workerSource = await bundleWorker("src/workers/browser-main.ts", {
    format: "iife",
    plugins: [SPLIT_MODULE_PLUGIN],
  });
  if (/<\/script|<!--/i.test(workerSource)) throw new Error("the worker's source cannot be the text of an element");
  const formatHash = (source: string): string => `sha256-${createHash("sha256").update(source).digest("base64")}`;
  return (await readFile("page/index.html", "utf8"))
    .replace(/\s*<!--.*?-->/gs, "")
    .replace(/(?<==")\w+\.\w+(?=")/g, (name) => assetNames.get(name) ?? name)
    .replace(/data-message>(\w+)</g, (_, name: keyof typeof messages) => {
      const text = messages[name];
      if (typeof text !== "string" || /[<&]/.test(text)) throw new Error(`message ${name} cannot be static text`);
      return `data-message="${name}">${text}<`;
    })
    .replace("%INLINE_SCRIPT_HASH%", formatHash(script))
    .replace("%RENDERER_HASH%", formatHash(rendererSource))
    .replace("%INLINE_STYLE_HASH%", formatHash(style))
    .replace("<style data-inline>", () => `<style>${style}`)
    .replace("<script data-inline>", () => `<script>${script}`)
    .replace('id="english-messages">', (tag) => tag + JSON.stringify(messages).replaceAll("<", "\\u003c"))
    .replace('id="worker-source">', (tag) => tag + workerSource);
}

await mkdir(OUTPUT_DIRECTORY, { recursive: true });
const scriptOptions: BuildOptions = { format: "esm", plugins: [SHARED_MESSAGES_PLUGIN, PAGE_PLUGIN] };
const rendererSource = await bundleFile("lib/renderer.js", { format: "iife", globalName: "tpirRenderer" });
const icon = (await readFile("page/icon.svg", "utf8")).replace(/>\s+/g, ">");
const assetNames = new Map([["icon.svg", `data:image/svg+xml,${encodeURIComponent(icon)}`]]);
for (const [plainName, content] of Object.entries({
  "main.js": await bundleFile("page/main.ts", scriptOptions),
  "renderer.js": rendererSource,
  "preview.js": await bundleFile("page/preview.ts", scriptOptions),
  "lookup.wasm": packModule(await readFile("wasm/lookup_module_bg.wasm")),
  "deferred.wasm": await readFile("wasm/lookup_module_deferred.wasm"),
  "search.wasm": await readFile("wasm/search_module_bg.wasm"),
})) {
  assetNames.set(plainName, await writeAsset(plainName, content));
}
await writeFile(
  `${OUTPUT_DIRECTORY}/messages.json`,
  `${JSON.stringify({ ...messages, ...rendererMessages }, null, 2)}\n`,
);
await writeFile(`${OUTPUT_DIRECTORY}/index.html`, await buildHtml(assetNames, rendererSource));
