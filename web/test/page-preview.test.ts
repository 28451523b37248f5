// `tpir preview`, and the warnings that it shares with `put` and `import`.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { runProgram, runTpir, startPageServer, TestCluster, TPIR } from "./support/cluster.js";
import { describeInBrowsers } from "./support/deployment.js";

const AMBIGUOUS_GUIDE = "# جرعة\n\nالأدرينالين 1 : 1000 فقط\n";
const STYLED_GUIDE =
  '<style>.a { vertical-align: super }</style><p>10<span class="a">9</span>, 5 <span style="font-family: Symbol">m</span>g<h2 style="color: red; float: left">Adult</h2><h2>Child</h2>';
const WARNING_PATTERN =
  /warning: "[\w.]+", line 3: "1 : 1000" can be read from either end.*\nwarning: .*<span dir="ltr">/;

let cluster: TestCluster;
let preview: { url: string; stop: () => void };
let htmlPreview: typeof preview;

function getPath(name: string): string {
  return join(cluster.temporaryDirectory, name);
}

describe("an author's checks", () => {
  before(async () => {
    cluster = await TestCluster.create([{ key: "a", value: "b" }]);
    await writeFile(getPath("draft.md"), "");
    preview = await startPageServer("preview", getPath("draft.md"), "--language", "ar", "--title", "%TITLE% <b>");
    await writeFile(getPath("styled.html"), STYLED_GUIDE);
    htmlPreview = await startPageServer("preview", getPath("styled.html"));
  });
  after(async () => {
    preview?.stop();
    htmlPreview?.stop();
    await cluster?.destroy();
  });

  describeInBrowsers(
    () => preview.url,
    (getReader) => {
      test("preview shows the file's newest content as the page does", async () => {
        const reader = getReader();
        await writeFile(getPath("draft.md"), await readFile("test/guides/guide_arabic.md"));
        await reader.page.reload();
        assert.equal(await reader.getText("#guide-title"), "%TITLE% <b>");
        assert.match(await reader.getText("#guide-verification"), /not published/);
        assert.equal((await reader.listTexts('#guide-text [lang="ar"][dir="rtl"] tr')).length, 4);
        await reader.checkAppearance("preview");
        await writeFile(getPath("draft.md"), "**Edited**");
        await reader.page.reload();
        assert.equal(await reader.getText("#guide-text strong"), "Edited");
      });

      test("a guide that cannot be drawn has an error message, and is not marked as verified", async () => {
        const reader = getReader();
        await writeFile(getPath("draft.md"), `${"<div>".repeat(300)}5 mg`);
        await reader.page.reload();
        assert.match(await reader.getText("#guide-text"), /^This guide cannot be shown/);
        assert.equal(await reader.getText("#guide-verification"), "");
        await reader.checkAppearance("drawing-error");
      });

      test("preview reads the styles of a record, which the page's policy does not apply", async () => {
        const reader = getReader();
        await reader.page.goto(htmlPreview.url);
        assert.equal(await reader.getText("#guide-text p:not(.style-notice)"), "109, 5 μg");
        assert.deepEqual(await reader.listTexts(".style-notice code"), ["float: left"]);
        const colors = await reader.page.$$eval("[data-rank]", (headings) =>
          headings.map((heading) => getComputedStyle(heading).color),
        );
        assert.equal(new Set(colors).size, 2);
        assert.deepEqual(await reader.listTexts("#guide-text sup"), ["9"]);
        // Browsers report the styles of the sanitizer's document.
        for (const error of reader.errors.splice(0)) assert.match(error, /style-src/);
      });
    },
  );

  test("put, import and preview name a line with two readings, and how to mark it", async () => {
    const [guideFile, tableFile] = [getPath("dose.md"), getPath("doses.jsonl")];
    await writeFile(guideFile, AMBIGUOUS_GUIDE);
    await writeFile(tableFile, JSON.stringify({ key: "imported", value: AMBIGUOUS_GUIDE, value_format: "markdown" }));
    const options = ["--config", cluster.getPath("editor.toml")];
    assert.match((await runProgram(TPIR, ["put", "dose", "--file", guideFile, ...options])).stderr, WARNING_PATTERN);
    assert.match((await runProgram(TPIR, ["import", tableFile, ...options])).stderr, WARNING_PATTERN);
    // The port is in use, so the command ends after its check.
    const previewOptions = ["--assets", "dist/site", "--listen", new URL(preview.url).host];
    await assert.rejects(runTpir("preview", guideFile, ...previewOptions), { code: 2, stderr: WARNING_PATTERN });
    await assert.rejects(runTpir("preview", "absent.md", ...previewOptions), {
      code: 2,
      stderr: /cannot read absent\.md/,
    });
  });
});
