// The packed package, installed in an application outside the checkout, with and without a bundler.

import assert from "node:assert/strict";
import { mkdir, readdir, readFile, writeFile } from "node:fs/promises";
import { join, resolve } from "node:path";
import { after, before, describe, type TestContext, test } from "node:test";
import { gzipSync } from "node:zlib";
import { build } from "esbuild";
import { loadConfig } from "tpir-client/node";
import * as vite from "vite";
import { launchBrowser } from "./support/browser.js";
import { runProgram, TestCluster } from "./support/cluster.js";
import { KIDNEY_GUIDE } from "./support/records.js";

/** Expects `client`, and has no top-level `await`, which CommonJS lacks. */
const READ_GUIDE_SOURCE = `client.search("kidney", { acceptsLateResult: true })
  .then(({ hits }) => client.get(hits[0].key, { acceptsLateResult: true }))
  .then((result) => (result.status === "found" ? new TextDecoder().decode(result.value) : ""))`;

let cluster: TestCluster;
let applicationDirectory: string;
let viteOptions: vite.InlineConfig;

async function packDirectory(directory: string): Promise<string> {
  const parameters = ["pack", "--ignore-scripts", "--silent", "--pack-destination", applicationDirectory, directory];
  return join(applicationDirectory, (await runProgram("npm", parameters)).stdout.trim());
}

async function readPageOutput(context: TestContext, url = ""): Promise<unknown> {
  const browser = await launchBrowser("chromium");
  context.after(() => browser.close());
  const page = await browser.newPage();
  await page.goto(url);
  return (await page.waitForFunction("globalThis.output")).jsonValue();
}

describe("the installed package", () => {
  before(async () => {
    cluster = await TestCluster.create();
    applicationDirectory = join(cluster.temporaryDirectory, "application");
    await mkdir(applicationDirectory);
    const files = {
      "package.json": '{ "type": "module" }',
      "server.ts": `import { createClient, loadConfig, type RefusalError } from "tpir-client/node";
        loadConfig(${JSON.stringify(cluster.configFile)}).then(createClient)
          .then((client) => ${READ_GUIDE_SOURCE}).then(console.log);`,
      "index.html": '<script type="module" src="/page.ts"></script>',
      "page.ts": `import { createClient, RefusalError } from "tpir-client";
        createClient(${JSON.stringify(await loadConfig(cluster.configFile))})
          .then((client) => ${READ_GUIDE_SOURCE})
          .catch((error) => (error instanceof RefusalError ? error.code : error.message))
          .then((output) => Object.assign(globalThis, { output }));`,
    };
    for (const [name, content] of Object.entries(files)) await writeFile(join(applicationDirectory, name), content);
    const archives = [await packDirectory("."), await packDirectory("./node_modules/smol-toml")];
    const parameters = ["install", "--offline", "--no-audit", "--ignore-scripts", ...archives];
    await runProgram("npm", parameters, { cwd: applicationDirectory });
    const address = { host: "127.0.0.1", port: 0 };
    viteOptions = {
      root: applicationDirectory,
      configFile: false,
      logLevel: "warn",
      server: address,
      preview: address,
    };
  });

  after(() => cluster?.destroy());

  test("runs with its types outside the checkout", async () => {
    const options = { cwd: applicationDirectory };
    const parameters = ["--strict", "--module", "nodenext", "--outDir", "compiled", "server.ts", "page.ts"];
    await runProgram(resolve("node_modules/.bin/tsc"), parameters, options);
    const { stdout } = await runProgram(process.execPath, ["compiled/server.js"], options);
    assert.equal(stdout, `${KIDNEY_GUIDE.value}\n`);
  });

  for (const [format, extension] of [
    ["esm", "mjs"],
    ["cjs", "cjs"],
  ] as const) {
    test(`runs in an esbuild bundle of format ${format}, without node_modules`, async () => {
      const outfile = join(cluster.temporaryDirectory, "bundles", `server.${extension}`);
      const entryPoints = [join(applicationDirectory, "server.ts")];
      const { warnings } = await build({ entryPoints, outfile, format, bundle: true, minify: true, platform: "node" });
      assert.deepEqual(warnings, []);
      assert.equal((await runProgram(process.execPath, [outfile])).stdout, `${KIDNEY_GUIDE.value}\n`);
    });
  }

  test("has a renderer with its types and style sheet, which needs no other package", async () => {
    const source = `import { type RenderOptions, renderRecord } from "tpir-client/renderer";
      const options: RenderOptions = { onKeyLink: (key) => key.length };
      renderRecord(document.body, { value: new Uint8Array(), format: "markdown" }, options);`;
    await writeFile(join(applicationDirectory, "guide.ts"), source);
    const parameters = ["--strict", "--module", "nodenext", "--noEmit", "guide.ts"];
    await runProgram(resolve("node_modules/.bin/tsc"), parameters, { cwd: applicationDirectory });
    const stdin = {
      contents: 'import "./guide.ts"; import "tpir-client/renderer.css"',
      resolveDir: applicationDirectory,
    };
    const { outputFiles } = await build({ stdin, bundle: true, write: false, outdir: "bundle" });
    assert.match(outputFiles.find(({ path }) => path.endsWith(".css"))?.text ?? "", /tpir-start/);
  });

  test("runs in Vite's development server", async (context) => {
    const server = await (await vite.createServer(viteOptions)).listen();
    context.after(() => server.close());
    assert.equal(await readPageOutput(context, server.resolvedUrls?.local[0]), KIDNEY_GUIDE.value);
  });

  test("runs in Vite's production build, of at most 360 KB compressed", async (context) => {
    // The command has its own process, because the development server has set NODE_ENV in this one.
    const { NODE_ENV, ...env } = process.env;
    await runProgram(resolve("node_modules/.bin/vite"), ["build"], { cwd: applicationDirectory, env });
    const assetDirectory = join(applicationDirectory, "dist/assets");
    const assets = await Promise.all(
      (await readdir(assetDirectory)).map((name) => readFile(join(assetDirectory, name))),
    );
    const byteCount = gzipSync(Buffer.concat(assets), { level: 9 }).length;
    assert.ok(byteCount <= 360_000, `${byteCount} bytes`);
    const server = await vite.preview(viteOptions);
    context.after(() => server.close());
    assert.equal(await readPageOutput(context, server.resolvedUrls?.local[0]), KIDNEY_GUIDE.value);
  });
});
