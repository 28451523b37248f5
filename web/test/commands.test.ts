import assert from "node:assert/strict";
import { readdir, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { runTpir, TestCluster } from "./support/cluster.js";

let cluster: TestCluster;

function runSearch(...parameters: string[]): Promise<string> {
  return runTpir("search", "--config", cluster.configFile, ...parameters);
}

function runExport(configFile: string, assets: string): Promise<string> {
  const output = join(cluster.temporaryDirectory, "site");
  return runTpir("web", "export", "--config", configFile, "--assets", assets, "--output", output, "--title", "<Q&A>");
}

describe("the command line", () => {
  before(async () => {
    cluster = await TestCluster.create();
  });

  after(() => cluster?.destroy());

  test("web export writes the site once, with its policy and without local paths", async () => {
    await runExport(cluster.configFile, "dist/site");
    const output = join(cluster.temporaryDirectory, "site");
    assert.deepEqual(await readdir(output), await readdir("dist/site"));
    const html = await readFile(join(output, "index.html"), "utf8");
    assert.match(html, /default-src 'none';.* connect-src 'self'( http:\/\/127\.0\.0\.1:\d+\/){7};/);
    assert.match(html, /<title>&lt;Q&amp;A&gt;<\/title>/);
    assert.doesNotMatch(html, /floor_file|%[A-Z_]+%/);
    await assert.rejects(runExport(cluster.configFile, "dist/site"), { code: 2, stderr: /is not empty/ });
  });

  test("web export rejects missing assets and malformed browser URLs", async () => {
    await assert.rejects(runExport(cluster.configFile, "page"), { code: 2, stderr: /has no tpir_wasm_bg\.wasm/ });
    const configFile = join(cluster.temporaryDirectory, "malformed.toml");
    await writeFile(configFile, (await readFile(cluster.configFile, "utf8")).replace("http://", "ftp://"));
    await assert.rejects(runExport(configFile, "dist/site"), { code: 2, stderr: /browser URL "ftp:/ });
  });

  test("search prints hits, and exits with 1 for none and 3 for a refusal", async () => {
    assert.equal(await runSearch("stones", "kid"), "guide/kidney\tKidney stones\n");
    assert.deepEqual(JSON.parse(await runSearch("menieres", "--json")), {
      status: "found",
      hits: [{ key: "guide/ménière", title: "Ménière’s disease" }],
      is_exhaustive: true,
      is_approximate: false,
    });
    await assert.rejects(runSearch("xylophone"), { code: 1, stdout: "" });
    await cluster.killOperators(1, 2, 3);
    await assert.rejects(runSearch("kidney"), { code: 3, stderr: /^refused: / });
  });
});
