import assert from "node:assert/strict";
import { mkdtemp, readdir, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { runProgram, runTpir, TestCluster, TPIR } from "./support/cluster.js";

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

  test("web export writes the site with its policy and without local paths, but not among other files", async () => {
    await runExport(cluster.configFile, "dist/site");
    const output = join(cluster.temporaryDirectory, "site");
    assert.deepEqual(await readdir(output), [...(await readdir("dist/site")), "index.html.gz"].sort());
    const html = await readFile(join(output, "index.html"), "utf8");
    assert.match(html, /default-src 'none';.* connect-src 'self'( http:\/\/127\.0\.0\.1:\d+\/){7};/);
    assert.match(html, /<title>&lt;Q&amp;A&gt;<\/title>/);
    assert.doesNotMatch(html, /floor_file|%[A-Z_]+%/);
    await writeFile(join(output, "notes.txt"), "");
    await assert.rejects(runExport(cluster.configFile, "dist/site"), { code: 2, stderr: /is not empty/ });
  });

  test("web export rejects missing assets and malformed browser URLs", async () => {
    await assert.rejects(runExport(cluster.configFile, "page"), { code: 2, stderr: /has no \.wasm file/ });
    const configFile = join(cluster.temporaryDirectory, "malformed.toml");
    await writeFile(configFile, (await readFile(cluster.configFile, "utf8")).replace("http://", "ftp://"));
    await assert.rejects(runExport(configFile, "dist/site"), { code: 2, stderr: /browser URL "ftp:/ });
    const config = await readFile(cluster.configFile, "utf8");
    await writeFile(configFile, config.replace("http://127.0.0.1", "https://scan_a.example"));
    await assert.rejects(runExport(configFile, "dist/site"), { code: 2, stderr: /scan_a.*Content Security Policy/ });
  });

  test("web export names the fault in a translation", async () => {
    for (const [name, content, stderr] of [
      ["es.json", '{"serchButton": "Buscar"}', /es\.json: "serchButton".*no message of this name/s],
      ["es.json", '{"verified": "Versión {versión}"}', /"verified".*expected \{"version"\}/s],
      ["es.json", '{"allResults": {"one": "{count}"}}', /must include "other"/],
      ["es.json", '{"searchButton": {"other": "Buscar"}}', /only a message with \{count\}/],
      ["es.json", '{"searchButton": " "}', /the text is empty/],
      ["es.json", '{"searchButton": "Buscar",}', /es\.json.*trailing comma at line 1/s],
      ["es.json", Buffer.from('{"searchButton": "Búsqueda"}', "latin1"), /es\.json.*UTF-8/s],
      ["spanish.json", "{}", /not named after a language/],
      ["es.txt", "{}", /has no LANGUAGE\.json file/],
    ] as const) {
      const directory = await mkdtemp(join(cluster.temporaryDirectory, "translations-"));
      await writeFile(join(directory, name), content);
      const options = ["--assets", "dist/site", "--translations", directory, "--output", join(directory, "site")];
      await assert.rejects(runTpir("web", "export", "--config", cluster.configFile, ...options), { code: 2, stderr });
    }
  });

  test("web messages prints a complete translation", async () => {
    const directory = await mkdtemp(join(cluster.temporaryDirectory, "translations-"));
    await writeFile(join(directory, "pt_BR.json"), await runTpir("web", "messages", "--assets", "dist/site"));
    await writeFile(join(directory, "es.json"), '{"searchButton": "Buscar"}');
    const options = ["--assets", "dist/site", "--translations", directory, "--output", join(directory, "site")];
    const { stderr } = await runProgram(TPIR, ["web", "export", "--config", cluster.configFile, ...options]);
    assert.match(stderr, /^warning: \S*es\.json leaves these messages in English: alertCaution, .*allResults, .*\n$/);
  });

  test("search prints hits, and exits with 1 for none and 3 for a refusal", async () => {
    assert.equal(await runSearch("stones", "kid"), "guide/kidney\tKidney stones\n");
    assert.deepEqual(JSON.parse(await runSearch("menieres", "--json")), {
      status: "found",
      hits: [{ key: "guide/ménière", title: "Ménière’s disease" }],
      is_exhaustive: true,
      is_approximate: false,
      is_weak: false,
    });
    await assert.rejects(runSearch("xylophone"), { code: 1, stdout: "" });
    await cluster.killOperators(1, 2, 3);
    await assert.rejects(runSearch("kidney"), { code: 3, stderr: /^refused: .*; retry after [\d.]+ s/ });
  });
});
