// Bundles a worker into a string. Phones download it, and it holds the bindings, so it is minified.

import { type BuildOptions, build } from "esbuild";
import { BROWSER_TARGETS } from "./browser-targets.js";

export async function bundleWorker(entryPoint: string, options: BuildOptions): Promise<string> {
  const { outputFiles } = await build({
    ...options,
    entryPoints: [entryPoint],
    bundle: true,
    minify: true,
    target: BROWSER_TARGETS,
    // The bindings use it only to locate the module, which the worker receives compiled.
    define: { "import.meta.url": "undefined" },
    write: false,
  });
  return outputFiles[0]?.text ?? "";
}
