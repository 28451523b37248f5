// The output of `tpir web export`, on a static HTTPS server, with operators that also use HTTPS.

import assert from "node:assert/strict";
import { mkdir, readFile, writeFile } from "node:fs/promises";
import { basename, extname, join } from "node:path";
import { after, afterEach, before, beforeEach, describe, test } from "node:test";
import type { Browser } from "puppeteer-core";
import { BROWSER_NAMES, launchBrowser } from "./support/browser.js";
import { runTpir } from "./support/cluster.js";
import { ProxiedDeployment } from "./support/deployment.js";
import { Reader } from "./support/reader.js";
import { KIDNEY_GUIDE } from "./support/records.js";
import { startServer, type TestServer } from "./support/server.js";

const CONTENT_TYPES: Record<string, string> = {
  ".css": "text/css",
  ".html": "text/html",
  ".js": "text/javascript",
  ".svg": "image/svg+xml",
  ".wasm": "application/wasm",
};

const TRANSLATIONS = {
  ar: {
    title: "أدلة صحية",
    tagline: "لا ترى الخوادم ما تبحث عنه أو تقرؤه.",
    searchLabel: "ابحث بالعنوان",
    searchButton: "بحث",
    backButton: "العودة إلى البحث",
    allResults: { one: "عنوان واحد.", few: "{count} عناوين.", other: "{count} عنوان." },
  },
  "es-MX": { searchButton: "Buscar <b>$&%TITLE%" },
  "zh-Hans": { searchButton: "搜索" },
  "zh-Hant": { searchButton: "搜尋" },
};

let deployment: ProxiedDeployment;
let server: TestServer;
let pageUrl: string;
/** The server sends the main script once this has resolved, and fails the request if it rejects. */
let scriptGate: Promise<void> | undefined;

async function exportSite(): Promise<string> {
  const translationDirectory = join(deployment.cluster.temporaryDirectory, "translations");
  const outputDirectory = join(deployment.cluster.temporaryDirectory, "site");
  await mkdir(translationDirectory);
  for (const [tag, messages] of Object.entries(TRANSLATIONS)) {
    // Windows editors write a byte order mark.
    await writeFile(join(translationDirectory, `${tag}.json`), `\uFEFF${JSON.stringify(messages)}`);
  }
  const options = ["--config", deployment.configFile, "--translations", translationDirectory];
  await runTpir("web", "export", ...options, "--assets", "dist/site", "--output", outputDirectory);
  return outputDirectory;
}

describe("the exported page over HTTPS", () => {
  before(async () => {
    deployment = await ProxiedDeployment.create("https");
    const siteDirectory = await exportSite();
    server = await startServer(async (request, response) => {
      if (!request.url?.startsWith("/guides/")) return void response.writeHead(404).end();
      const name = request.url === "/guides/" ? "index.html" : basename(request.url);
      if (name.startsWith("main.")) await scriptGate;
      const body = await readFile(join(siteDirectory, `${name}.gz`));
      response.setHeader("content-encoding", "gzip");
      response.setHeader("content-type", CONTENT_TYPES[extname(name)] ?? "");
      response.setHeader("cache-control", "no-cache").setHeader("content-security-policy", "frame-ancestors 'none'");
      response.end(body);
    }, deployment.certificate);
    pageUrl = `${server.url}/guides/`;
  });

  after(async () => {
    server?.stop();
    await deployment?.destroy();
  });

  for (const browserName of BROWSER_NAMES) {
    describe(`in ${browserName}, with storage blocked and Arabic as the second language`, () => {
      let browser: Browser;
      let reader: Reader;

      before(async () => {
        const settings = { languages: "so,ar-EG,en", blocksStorage: true, acceptsTestCertificate: true };
        browser = await launchBrowser(browserName, settings);
      });
      after(() => browser?.close());
      beforeEach(async () => {
        scriptGate = undefined;
        reader = await Reader.openTab(browser.defaultBrowserContext());
      });
      afterEach(async () => {
        await reader.page.close();
        assert.deepEqual(reader.errors, []);
      });

      test("finds and shows a guide with the floor in memory", async () => {
        await reader.page.goto(pageUrl);
        await assert.rejects(reader.page.evaluate("localStorage.length"), /denied|insecure/);
        await reader.openFirstHit("kidney");
        assert.equal(await reader.getText("#guide-text"), KIDNEY_GUIDE.value);
      });

      test("shows the translation from right to left, with its plural forms, and English for missing text", async () => {
        await reader.page.goto(pageUrl);
        assert.deepEqual(await reader.page.$eval("html", ({ lang, dir }) => [lang, dir]), ["ar", "rtl"]);
        assert.deepEqual(await reader.listTexts("title, h1"), [TRANSLATIONS.ar.title, TRANSLATIONS.ar.title]);
        assert.equal(await reader.getText("search summary[lang=en]"), "Open a guide by its key");
        await reader.searchTitles("memorial hospital");
        assert.equal(await reader.getText("#status"), "3 عناوين.");
        await reader.checkAppearance("arabic-results");
        await reader.openKey("guide/bilingual");
        await reader.checkAppearance("arabic-guide");
        await reader.openKey("guide/paracetamol");
        await reader.checkAppearance("arabic-english-guide");
      });

      test("matches languages by preference, script and region", async () => {
        for (const [languages, expectedText] of [
          [["es-AR"], TRANSLATIONS["es-MX"].searchButton],
          [["zh-TW"], "搜尋"],
          [["zh"], "搜索"],
          [["en-GB", "ar"], "Search"],
          [["not a tag", "fr"], "Search"],
        ] as const) {
          const override = `Object.defineProperty(navigator, "languages", { value: ${JSON.stringify(languages)} })`;
          const { identifier } = await reader.page.evaluateOnNewDocument(override);
          await reader.page.goto(pageUrl);
          assert.equal(await reader.getText("#search-form button"), expectedText);
          await reader.page.removeScriptToEvaluateOnNewDocument(identifier);
        }
      });

      test("runs a search that was submitted before the script loaded", async () => {
        let releaseScript = (): void => {};
        scriptGate = new Promise((resolve) => {
          releaseScript = resolve;
        });
        await reader.page.evaluate(`setTimeout(() => location.assign("${pageUrl}"))`);
        await reader.waitUntil('document.readyState === "interactive" && location.protocol === "https:"');
        assert.equal(await reader.getText("#search-form button"), TRANSLATIONS.ar.searchButton);
        await reader.submitText("#term", "kidney");
        assert.equal(await reader.getText("#status"), "Searching privately…");
        await reader.page.keyboard.type(" typed later");
        releaseScript();
        await reader.waitForOutcome();
        assert.equal(await reader.getText("#status"), "عنوان واحد.");
        assert.deepEqual(await reader.listTexts("#hits .key"), [KIDNEY_GUIDE.key]);
      });

      test("says so if the script cannot be loaded", async () => {
        scriptGate = Promise.reject(new Error("the server fails this request"));
        scriptGate.catch(() => {});
        await reader.page.goto(pageUrl);
        await reader.searchTitles("kidney");
        assert.match(await reader.getText("#alert"), /could not start/);
      });
    });
  }
});
