// The package's renderer in a page with the readers' style sheet. The page has no Content Security Policy, so only the
// renderer keeps a record from running scripts and loading resources.

import { readFile } from "node:fs/promises";
import { after, before } from "node:test";
import type { RenderableRecord } from "../../src/renderer/index.js";
import { describeInBrowsers } from "./deployment.js";
import { type Glyph, listGlyphs } from "./glyphs.js";
import type { Reader } from "./reader.js";
import { startServer, type TestServer } from "./server.js";

export const PHONE_WIDTH = 390;

export type TextRecord = Omit<RenderableRecord, "value"> & { value: string };

const PAGE = `<!doctype html><html lang="en"><meta charset="utf-8"><title>Renderer</title>
<link rel="icon" href="data:,"><link rel="stylesheet" href="style.css">
<main id="guide"><h1>Guides</h1><h2 id="guide-title"></h2><div id="guide-text"></div></main>
<script type="module">
  import { renderRecord, renderTitle } from "./renderer.js";
  window.links = [];
  window.drawRecord = (record) => {
    renderTitle(document.getElementById("guide-title"), record.title ?? "Guide", record.language);
    renderRecord(document.getElementById("guide-text"), { ...record, value: new TextEncoder().encode(record.value) }, {
      headingLevel: 3,
      onExternalLink: (url) => links.push(url.href),
      onKeyLink: (key) => links.push("key " + key),
    });
  };
</script>`;

export class RendererTab {
  constructor(
    readonly reader: Reader,
    /** The paths that the browser has requested, other than those of the page itself. */
    readonly unexpectedRequests: string[],
  ) {}

  async drawRecord(record: TextRecord, width = PHONE_WIDTH): Promise<void> {
    if (this.reader.page.viewport()?.width !== width) await this.reader.setWidth(width);
    await this.reader.page.evaluate(`drawRecord(${JSON.stringify(record)})`);
  }

  async drawGlyphs(record: TextRecord, width = PHONE_WIDTH): Promise<Glyph[]> {
    await this.drawRecord(record, width);
    return listGlyphs(this.reader);
  }

  /** Activates every link, and returns what the renderer has reported. */
  async listLinks(): Promise<string[]> {
    const script = 'document.querySelectorAll("#guide-text a").forEach((link) => link.click()); links.splice(0)';
    return (await this.reader.page.evaluate(script)) as string[];
  }
}

/** Defines one suite for each browser. */
export function describeRenderer(defineTests: (getTab: () => RendererTab) => void): void {
  let server: TestServer;
  const unexpectedRequests: string[] = [];
  before(async () => {
    const files = new Map([
      ["/", ["text/html", PAGE]],
      [
        "/renderer.js",
        ["text/javascript", await readFile(new URL(import.meta.resolve("tpir-client/renderer")), "utf8")],
      ],
      [
        "/style.css",
        ["text/css", /<style>(.*?)<\/style>/s.exec(await readFile("dist/site/index.html", "utf8"))?.[1] ?? ""],
      ],
    ]);
    server = await startServer(async ({ url = "" }, response) => {
      const [contentType = "text/plain", body] = files.get(url) ?? [];
      if (!body) unexpectedRequests.push(url);
      response.setHeader("content-type", contentType).end(body);
    });
  });
  after(() => server?.stop());
  describeInBrowsers(
    () => server.url,
    (getReader) => defineTests(() => new RendererTab(getReader(), unexpectedRequests)),
  );
}
