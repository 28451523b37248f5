// Markdown is drawn as a reference implementation draws it, except where that would drop or change a part of a dose.
// MARKDOWN_SEED_COUNT sets the number of generated documents.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { createRequire } from "node:module";
import { describe, test } from "node:test";
import { micromark } from "micromark";
import { gfm, gfmHtml } from "micromark-extension-gfm";
import { generateMarkdown, OUTLINE_FUNCTION } from "./support/generated-markdown.js";
import { findOccurrences, isOnSameLine, listGlyphs } from "./support/glyphs.js";
import { describeRenderer, type RendererTab } from "./support/renderer.js";

const SEED_COUNT = Number(process.env.MARKDOWN_SEED_COUNT ?? 300);
/** No table becomes fields at this width. */
const DESKTOP_WIDTH = 1200;

const { tests: SPECIFICATION_EXAMPLES } = createRequire(import.meta.url)("commonmark-spec") as {
  tests: { markdown: string; html: string; section: string }[];
};

/** The examples whose definitions have no URL, and so stay visible. `%s` stands for the specification's HTML. */
const HTML_WITH_DEFINITIONS: Record<string, string> = {
  "[Foo*bar\\]]:my_(url) 'title (with parens)'\n\n[Foo*bar\\]]\n": "<p>[Foo*bar]]:my_(url) 'title (with parens)'</p>%s",
  "[foo]\n\n[foo]: url\n": "%s<p>[foo]: url",
  "[foo]\n\n[foo]: first\n[foo]: second\n": "%s<p>[foo]: first<p>[foo]: second",
};

function readGuide(name: string): Promise<string> {
  return readFile(`test/guides/${name}`, "utf8");
}

function convertByReference(source: string): string {
  const options = { extensions: [gfm({ singleTilde: false })], htmlExtensions: [gfmHtml()] };
  // The asterisk of `5 mg*3` is text, so the reference gets another symbol in its place.
  const maskedSource = source.replace(/(?<=[\p{L}%])\*(?=\p{N})/gu, "∗");
  const html = micromark(maskedSource, { ...options, allowDangerousHtml: true, allowDangerousProtocol: true });
  return html.replaceAll("∗", "*");
}

/** Each case is a source and its expected HTML. */
async function assertDrawnAsHtml(tab: RendererTab, cases: [string, string][]): Promise<void> {
  await tab.reader.setWidth(DESKTOP_WIDTH);
  const outlines = (await tab.reader.page.evaluate(`${JSON.stringify(cases)}.map(([value, html]) => {
    drawRecord({ value, format: "markdown" });
    const expectedRoot = new DOMParser().parseFromString("<body>" + html, "text/html").body;
    return [document.getElementById("guide-text"), expectedRoot].map(${OUTLINE_FUNCTION});
  })`)) as [string, string][];
  assert.equal(outlines.length, cases.length);
  const differences = outlines.flatMap(([drawn, expected], index) => {
    if (drawn === expected) return [];
    const start = Math.max(0, drawn.split("").findIndex((character, offset) => character !== expected[offset]) - 40);
    return [{ index, drawn: drawn.slice(start, start + 100), expected: expected.slice(start, start + 100) }];
  });
  assert.deepEqual(differences, []);
}

describe("a Markdown record", () => {
  describeRenderer((getTab) => {
    const drawMarkdown = (value: string, width?: number) => getTab().drawGlyphs({ value, format: "markdown" }, width);

    test("is drawn as the reference implementation draws generated documents", async () => {
      const sources = Array.from({ length: SEED_COUNT }, (_, seed) => generateMarkdown(seed));
      await assertDrawnAsHtml(
        getTab(),
        sources.map((source) => [source, convertByReference(source)]),
      );
    });

    test("is drawn as the CommonMark specification's examples without HTML, images and URLs", async () => {
      const examples = SPECIFICATION_EXAMPLES.filter(({ markdown }) => !/<[a-z/!?]|!\[|:\/\/|@|\d\*\d/i.test(markdown));
      assert.ok(examples.length > 450);
      await assertDrawnAsHtml(
        getTab(),
        examples.map(({ markdown, html }) => [
          markdown.replaceAll("→", "\t"),
          HTML_WITH_DEFINITIONS[markdown]?.replace("%s", html) ?? html.replaceAll("→", "\t"),
        ]),
      );
    });

    test("is drawn as the reference implementation draws the sample guides", async () => {
      const guides = await Promise.all(
        ["callouts.md", "guide.md", "guide_arabic.md", "wrapped_doses.md"].map(readGuide),
      );
      const sources = guides.map((guide) => guide.replaceAll(/^!\[.*/gm, ""));
      await assertDrawnAsHtml(
        getTab(),
        sources.map((source) => [source, convertByReference(source)]),
      );
      for (const [index, value] of guides.entries()) {
        await drawMarkdown(value);
        await getTab().reader.checkAppearance(`sample-guide-${index}`);
      }
    });

    test("keeps each list number as written, and in view", async () => {
      await drawMarkdown("1. Check.\n3. Wait.\n1. Repeat.\n\nThen\n\n12500. Limit\n\nThen\n\n5) 2 mg\n\n007. Agent");
      const items = await getTab().reader.page.$$eval("li", (elements) =>
        elements.map((item) => ({
          marker: item.style.listStyleType || `${item.value}.`,
          margin: item.getBoundingClientRect().left - (item.parentElement?.getBoundingClientRect().left ?? 0),
        })),
      );
      assert.deepEqual(
        items.map(({ marker }) => marker.replaceAll(/[" ]/g, "")),
        ["1.", "3.", "1.", "12500.", "5)", "007."],
      );
      assert.ok((items[3]?.margin ?? 0) > 60);
    });

    test("keeps the cells that a row has beyond its header", async () => {
      for (const prefix of ["", "> "]) {
        const rows = [
          "| Age | Dose |",
          "|---|---|",
          "| Adults | 1 \\| 2 g | **never** more |",
          "Child | 250 mg | x | y",
        ];
        await drawMarkdown(rows.map((row) => prefix + row).join("\n"), DESKTOP_WIDTH);
        const expectedCells = ["Adults", "1 | 2 g", "never more", "Child", "250 mg", "x", "y"];
        assert.deepEqual(await getTab().reader.listTexts("td"), expectedCells);
      }
    });

    test("hides front matter, and no text between two rules", async () => {
      await assertDrawnAsHtml(getTab(), [
        ["---\r\ntitle: Fever\r\ntags:\r\n  - child\r\n---\r\nRest.", "<p>Rest.</p>"],
        ["---\n\nTake 5 mg.\n\n---\nRest.", "<hr><p>Take 5 mg.</p><hr><p>Rest.</p>"],
        ["---\n# comment\ntitle: Fever\n---\nRest.", "<p>Rest.</p>"],
        ["---\nlast reviewed: 2020\n\ntags:\n- child\nsummary: >\n  One\n\n  two\n...\nRest.", "<p>Rest.</p>"],
        ...[
          "Adults: 500 mg every 6 hours.\n\n**Never take more than 8 tablets in 24 hours.**\n",
          "Adults: 500 mg\nChildren: 250 mg",
          "dose: 500 mg\n\nNever more than 4 g.\n",
          "dose: 500 mg\n\n- Never more than 4 g.\n",
          "warning: **Never more than 4 g.**\n",
          "# Never more than 4 g",
        ].map((block): [string, string] => [
          `---\n${block}\n---\nRest.`,
          convertByReference(`---\n${block}\n---\nRest.`),
        ]),
      ]);
    });

    test("loses no text to words in angle brackets", async () => {
      const texts = [
        "title",
        "script",
        "style",
        "textarea",
        "plaintext",
        "template",
        "select",
        "dose",
        "ten kg and age ",
        "a year and weight ",
        "p and K ",
        "time of day",
        "b",
        "twenty-four hours or ",
        "one-year",
        "a year or dose=2 ",
        "details",
        "dialog",
        "address",
        "link",
        "?dose?",
      ].map((tag) => `The <${tag}> of it. Take 5 mg.`);
      const blockTexts = [
        "If <five kg (dose=2 ml), if >5 kg 4 ml",
        "If <twenty, or >80",
        "If <dose=2>5",
        "If </= 5 kg or >80",
        "If <!never >5",
        "If <p 5 ml",
        'If <p title="x> 5 ml',
        "<dose>",
      ];
      await assertDrawnAsHtml(getTab(), [
        ...texts.map((text): [string, string] => [
          `${text}\n\nNever more.`,
          `<p>${text.replace("<", "&lt;")}<p>Never more.`,
        ]),
        ["Take 5 mg. <noscript>Max 4 g</noscript>", "<p>Take 5 mg. Max 4 g"],
        ["Take <script>1</script>5 mg.", "<p>Take 5 mg."],
        ...blockTexts.map((text): [string, string] => [
          `<div>\n${text}\n</div>\n\n"Never" more.`,
          `<div>${text.replace("<", "&lt;")}</div><p>"Never" more.`,
        ]),
        ["<dose>\n\nRest.", "&lt;dose><p>Rest."],
        ["See <details>.\n\n<details open>x</details>", "<p>See &lt;details>.</p><details open>x</details>"],
        ['<div itemscope lang="en" title="<b>"><o:p>1</o:p> <x-y>a</x-y><!-- <b c> --></div>', "<div>1 a</div>"],
        ["<table border=1><tr><td nowrap colspan=2>a<br/>b</table>", "<table><tr><td colspan=2>a<br>b</table>"],
      ]);
    });

    test("shows each multiplication sign, and each definition that nothing uses", async () => {
      const texts = [
        "Give 5 mg*3 days, then 10 mg*2 days",
        "1片*3次, 2片*2次",
        "Give 5%*3 days* at most",
        "Give 2*weight*(1+x)",
        "Give 5mg~~10mg and 15mg~~20mg",
        "[Days]: Mon:5mg",
        "[Adults]:\n500mg",
        "[Adults]: 500mg",
        "[Children]: 250mg/day (max 4 doses)",
        "[^b]: Never in pregnancy",
      ];
      await assertDrawnAsHtml(getTab(), [
        ...texts.map((text): [string, string] => [text, `<p>${text}`]),
        ["每次**2片**", "<p>每次<strong>2片</strong>"],
        ["[Fever]\n\n[Adults]: 500mg\n[fever]: /guide\n[old]: /old", '<p><a href="/guide">Fever</a><p>[Adults]: 500mg'],
        ["Age <a year or >5, [see](guide)", '<p>Age &lt;a year or >5, <a href="guide">see</a>'],
      ]);
    });

    test("strikes out only text that GitHub strikes out, and shows both delimiters of any other pair", async () => {
      await assertDrawnAsHtml(getTab(), [
        ["每次~~2片~~改为1片，每日~~三次~~两次", "<p>每次<s>2片</s>改为1片，每日<s>三次</s>两次"],
        ["Give ~~500mg~~250mg daily~~ at night~~.", "<p>Give ~~500mg~~250mg daily~~ at night~~."],
        ["每次~~500~~250毫克，每日~~三次~~两次", "<p>每次~~500~~250毫克，每日<s>三次</s>两次"],
        ["每次~~2片~~1片，每日~~三次~~两次", "<p>每次~~2片~~1片，每日<s>三次</s>两次"],
        ["5mg~~10mg，每日~~三次~~两次", "<p>5mg~~10mg，每日~~三次~~两次"],
        ["Give 5mg~~10mg, ~~twice~~ once", "<p>Give 5mg~~10mg, <s>twice</s> once"],
      ]);
    });

    test("hides a definition without a URL only if a link names its label explicitly", async () => {
      await assertDrawnAsHtml(getTab(), [
        ["[Adults] Rest.\n\n[Adults]: 500mg", '<p><a href="500mg">Adults</a> Rest.<p>[Adults]: 500mg'],
        ["`[Adults][]`\n\n[Adults]: 500mg", "<p><code>[Adults][]</code><p>[Adults]: 500mg"],
        ["[Adults]: 500mg\n\n[Adults]: 1 g daily", "<p>[Adults]: 500mg<p>[Adults]: 1 g daily"],
        [
          "[See][a] [b][]\n\n[a]: fever\n[b]: cough\n[a]: 1g",
          '<p><a href="fever">See</a> <a href="cough">b</a><p>[a]: 1g',
        ],
        ["Rest.\n\n[//]: <> (comment)\n[//]: # (comment)", "<p>Rest."],
      ]);
    });

    test("shows every footnote, and refers to none whose label is repeated", async () => {
      const otherCase = "Take 2.[^Weight]\n\n[^weight]: Only 1 if under 50 kg.";
      await assertDrawnAsHtml(getTab(), [
        [otherCase, convertByReference(otherCase)],
        [
          "<div>1 g[^1]</div>\n\n[^1]: **Half**\n\n    or less",
          "<div>1 g[^1]</div><p>[^1]: <strong>Half</strong><p>or less",
        ],
        ["`[^1]`\n\n[^1]:\n    - Half", "<p><code>[^1]</code></p>[^1]: <ul><li>Half</ul>"],
        [
          "Adults[^a]\n\n[^a]: 1 g\n\nChildren[^a]\n\n[^A]: 5 mg",
          "<p>Adults[^a]<p>[^a]: 1 g<p>Children[^a]<p>[^A]: 5 mg",
        ],
      ]);
    });

    test("names its alerts and tasks, and links its footnotes without changing the address", async () => {
      const { reader } = getTab();
      await drawMarkdown("> [!WARNING]\n> 4[^a] doses\n\n> [!OTHER]\n\n- [x] Shake\n- [ ] Pour\n\n[^a]: At most.");
      const quotes = await reader.listTexts("blockquote p");
      assert.deepEqual(quotes, ["Warning 4[1] doses", "[!OTHER]"]);
      const taskLabels = await reader.page.$$eval(".task", (boxes) => boxes.map((box) => box.ariaLabel));
      assert.deepEqual(taskLabels, ["Done", "Not done"]);
      await reader.checkAppearance("alerts");
      await reader.page.click("sup a");
      assert.match(await reader.getText(":focus"), /^\s*At most/);
      assert.equal(await reader.page.evaluate("location.href.includes('#')"), false);
    });

    test("is shown as stored if it is nested too deeply to be drawn", async () => {
      for (const marker of ["- ", "> "]) {
        const value = `${marker.repeat(1500)}end\n\nNever crush.`;
        await getTab().drawRecord({ value, format: "markdown" });
        assert.equal(await getTab().reader.getText("#guide-text"), value);
      }
    });

    test("breaks no line inside a number, at any width", async () => {
      const value =
        `${await readGuide("wrapped_doses.md")}\nGive **2** 500\n000 IU or 250-500 mg at once.\n\n` +
        "If it is open, keep it at - 18 °C, and give 3 – 4 tablets while the score is − .5 or less.";
      for (const format of ["markdown", "text"] as const) {
        const numbers = ["50 000 IU", "4 000 mg", "-20 °C", "1 1/2", "250-500", "300 000"];
        numbers.push("at - 18 °C", "3 – 4", "is − .5");
        if (format === "markdown") numbers.push("2 500 000");
        await getTab().drawRecord({ value, format });
        for (let width = 150; width <= 360; width += 7) {
          await getTab().reader.page.evaluate(`document.getElementById("guide-text").style.width = "${width}px"`);
          const glyphs = await listGlyphs(getTab().reader);
          for (const number of numbers) {
            const occurrences = findOccurrences(glyphs, number);
            const isWhole = occurrences.every(([first, ...others]) =>
              others.every((glyph) => first && isOnSameLine(first, glyph)),
            );
            assert.ok(occurrences.length > 0 && isWhole, `${number} in ${format} at ${width} px`);
          }
        }
      }
    });

    test("wraps a long list with spaced dashes, but not between a dash and its number", async () => {
      for (const unit of ["", "mg", " mg"]) {
        const doses = Array.from({ length: 30 }, (_, index) => `- ${100 + index}${unit}`);
        const glyphs = await getTab().drawGlyphs({ value: `Steps ${doses.join(" ")}`, format: "markdown" });
        for (const dose of doses) {
          const [first = assert.fail(dose), ...others] = findOccurrences(glyphs, dose)[0] ?? [];
          assert.ok(
            others.every((glyph) => glyph.isVisible && isOnSameLine(first, glyph)),
            dose,
          );
        }
      }
    });
  });
});
