// Bundles src/renderer, with its libraries, into lib/renderer.js and lib/renderer.css.

import { build } from "esbuild";
import { BROWSER_TARGETS } from "./browser-targets.js";

await build({
  entryPoints: [
    { in: "src/renderer/index.ts", out: "renderer" },
    { in: "src/renderer/renderer.css", out: "renderer" },
  ],
  outdir: "lib",
  bundle: true,
  minify: true,
  format: "esm",
  target: BROWSER_TARGETS,
  alias: {
    entities: "./src/renderer/entities.ts",
    // The package's entry point also has its formatter and enumerations, which the bundler cannot remove.
    "jsonc-parser": "jsonc-parser/lib/esm/impl/parser.js",
  },
});
