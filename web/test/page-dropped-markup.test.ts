// A style or an element that the page drops never changes a value, or removes text, without a sign of it.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { describeRenderer, type RendererTab } from "./support/renderer.js";

const NOTICE = "[Content not shown]";

/** HTML, and its drawn text. `^`, `_` and `~` precede a superscript, a subscript and struck text. */
const CONVERTED_STYLES = [
  ['50 x 10<span style="vertical-align:super">9</span>/L', "50 x 10^9/L"],
  ['B<span style="vertical-align: sub">12</span>', "B_12"],
  ['<style>p .b{vertical-align:super}.a{vertical-align:baseline}</style><p>10<span class="a b">9</span>', "10^9"],
  ['50 <span style="font-family:Symbol">m</span>g', "50 μg"],
  ['<font face="Symbol"><b>³</b> 50 \uf06d</font>g', "≥ 50 μg"],
  ['<span style="font-family:Wingdings">ûü!</span> aspirin', "✗✓\ufffd aspirin"],
  ['<font face="Wingdings 2, serif">O</font> aspirin', "\ufffd aspirin"],
  ["50 <span style=\"font-family:'Segoe UI Symbol'\">mg</span>", "50 mg"],
  ['<span style="text-decoration:line-through">500</span>250 mg', "~500250 mg"],
  ['<style><!-- .old{text-decoration:line-through} --></style><p class="old">500 mg</p>', "~500 mg"],
  ['5<span style="display:none">0</span> mg', `5${NOTICE} mg`],
  ["<style>@media print{.a{display:none}}</style><p class=a>5 mg", "5 mg"],
  ['<table><tr><td>A<td style="display:none">17<td>B</table>', `AB${NOTICE}`],
];
/** Google Docs repeats the style of a paragraph, and the defaults, in the class of some of its runs. */
const GOOGLE_DOCS_SHEET = `<style>p{color:#000000;font-size:11pt;font-family:"Arial"}.c1{color:#000000;font-weight:400;
  text-decoration:none;vertical-align:baseline;font-size:11pt;font-family:"Arial";font-style:normal}</style>`;
const UNKNOWN_STYLES = [
  [`${GOOGLE_DOCS_SHEET}<p><span>2</span><span class="c1">50 m</span><span>g</span>`, "250 mg"],
  ...["font-size:7pt", "font-family:Georgia", "color:gray", "vertical-align:4px", "margin-left:2px"].map((style) => [
    `${GOOGLE_DOCS_SHEET}<p><span>2</span><span class="c1" style="${style}">50 mg</span>`,
    "2\ufffd50 mg",
  ]),
  ['2<span style="font-size:x-large">50</span> mg', "2\ufffd50 mg"],
  ['<span style="font-size:.8em">10<span style="font-size:.8em">9</span></span>', "10\ufffd9"],
  ['10<span class="Sup">9</span>/L', "10\ufffd9/L"],
  ['10<span class="Sup">-3</span>', "10\ufffd-3"],
  ['10<span style="position:relative;top:-4px">9</span>', "10\ufffd9"],
  ['50 <span class="greek">m</span>g', "50 m\ufffdg"],
  ['<span class="old">500</span> 250 mg', "500\ufffd 250 mg"],
  ['<span class="box">1</span><span class="box">5</span> ml', "1\ufffd5 ml"],
  ['<span style="display:block">1</span><span style="display:block">5</span> ml', "1\ufffd5 ml"],
  ['<style>[class]{}</style>1<i class="icon"></i>5 ml', "1\ufffd5 ml"],
  ['1<font size="1">1/2</font> tablets', "1\ufffd1/2 tablets"],
  ["<ruby>1<rt>5</rt></ruby> ml", "1\ufffd5 ml"],
  ['<span style="color:red">2</span><b><span style="color:red">50</span></b> mg', "250 mg"],
  ['<span class="n">250</span>-<span class="n">500</span><span class="unit">mg</span>', "250-500mg"],
  ['10<sup class="power">9</sup> and 2<wbr>5', "10^9 and 25"],
];
const DROPPED_ELEMENTS = [
  ['1<i class="icon"></i>5 ml', `1${NOTICE}5 ml`],
  ['1<svg aria-hidden="true"></svg>5 ml', `1${NOTICE}5 ml`],
  ['<style>[class]{}</style><span class="cross" aria-hidden="true"></span> aspirin', `${NOTICE} aspirin`],
  ["<p>Give if &lt;a year <!-- old -->and over 5 kg</p>", "Give if <a year and over 5 kg"],
  ...["attributes", "closest", "matches", "childNodes", "parentNode", "createElement"].map((name) => [
    `<form name="${name}"><input name="${name}"><fieldset id="${name}">At most 8 tablets</fieldset></form>`,
    `${NOTICE}At most 8 tablets`,
  ]),
  ['<p><i class="fa fa-times" aria-hidden="true"></i> Give aspirin', `${NOTICE} Give aspirin`],
  ['<style>[class]{}</style><table><tr><td><i class="fa"></i><td><svg aria-hidden="true"></svg>', NOTICE + NOTICE],
  ['<span role="img" aria-label="Do not"></span> crush', "[Content not shown: Do not] crush"],
  ['<style>[class]{}</style><table><tr><td><span class="tick" title="Yes"></span>', "[Content not shown: Yes]"],
  ["<svg><title>Do not</title></svg> crush", "[Content not shown: Do not] crush"],
  ['<img src="no.png" title="Do not"> crush', "[Image not shown: Do not] crush"],
  ["1<button>i</button>5 ml", "1[i]5 ml"],
  ['dose <input value="250"> mg<input type="hidden">', `dose ${NOTICE} mg`],
  ['1<progress value="1"></progress>5', `1${NOTICE}5`],
  ["<title>Name</title><p>5 mg <noscript>Max 4 g</noscript>", "5 mg Max 4 g"],
  ["5<label hidden>0</label><button hidden>0</button> mg", `5${NOTICE}${NOTICE} mg`],
  ...["<title>", "<script>", "<style>", "<!--", "<template>", '<b title="'].map((start) => [
    `Take ${start} 5 mg. Never more.`,
    `Take ${NOTICE}`,
  ]),
];
/** HTML, and the texts whose style it does not declare. */
const ABSENT_STYLES: [string, ...string[]][] = [
  ['<span class="struck">500 mg</span> 250 mg', "500 mg"],
  ['<section class="old"><p>Take 500 mg</p></section><p>Take 250 mg</p>', "Take 500 mg"],
  ['Do <font class="hidden">not</font> take it', "not"],
  ['<style>.dose{color:red}</style><p><b class="dose old">500 mg</b> <b class="dose">250 mg</b></p>', "500 mg"],
  ['<link rel="stylesheet" href="site.css"><p id="old">500 mg</p>', "500 mg"],
  ['<style>@import "site.css";</style><p>500 mg</p>', "500 mg"],
  ['<style>.card{}</style><p class="card">500 mg</p>'],
  ['<style>[class]{}</style><link rel="stylesheet" href="site.css"><p class="card">500 mg</p>'],
  ['<html><body><p class="card">500 mg</p></body></html><style>[class]{}</style>'],
  ['<style>.lst-kix_a-0{}</style><body class="doc-content"><ul class="lst-kix_a-0 start"><li>5 mg</ul>'],
  ['<p class="start">5 mg</p>', "5 mg"],
  ['<p class="old" hidden>500 mg</p><p>250 mg</p>'],
];

async function assertDrawnTexts(tab: RendererTab, cases: string[][]): Promise<void> {
  const drawnTexts = await tab.reader.page.evaluate(`${JSON.stringify(cases)}.map(([value]) => {
    drawRecord({ value, format: "html" });
    const read = (node) => {
      if (node.nodeType === Node.TEXT_NODE) return node.data;
      const text = [...node.childNodes].map(read).join("");
      if (getComputedStyle(node).display === "none" || node.matches(".style-notice")) return "";
      return node.matches(".omitted") ? "[" + text + "]" : ({ SUP: "^", SUB: "_", S: "~" }[node.tagName] ?? "") + text;
    };
    return [value, read(document.getElementById("guide-text"))];
  })`);
  assert.deepEqual(drawnTexts, cases);
}

describe("the markup that the page drops", () => {
  describeRenderer((getTab) => {
    test("becomes its structural equivalent if it has one", () => assertDrawnTexts(getTab(), CONVERTED_STYLES));

    test("is marked where it changes inside a number or a unit", () => assertDrawnTexts(getTab(), UNKNOWN_STYLES));

    test("keeps its text, or leaves a notice", () => assertDrawnTexts(getTab(), DROPPED_ELEMENTS));

    test("frames the text whose style sheet is absent, below a notice", async () => {
      for (const format of ["html", "markdown"] as const) {
        for (const [value, ...expectedTexts] of ABSENT_STYLES) {
          await getTab().drawRecord({ value, format });
          const framedTexts = await getTab().reader.page.$$eval("#guide-text *", (elements) =>
            elements
              .filter((element) => element.checkVisibility() && getComputedStyle(element).outlineStyle === "dotted")
              .map((element) => element.textContent?.trim()),
          );
          assert.deepEqual(framedTexts, expectedTexts, value);
          const notices = await getTab().reader.listTexts(".tpir-record > .style-notice:first-child");
          assert.equal(notices.length, Math.min(1, expectedTexts.length), value);
        }
      }
      await getTab().drawRecord({
        value: "> [!TIP]\n> 5 mg[^1]\n\n- [x] a\n```c\nb\n```\n[^1]: c",
        format: "markdown",
      });
      assert.deepEqual(await getTab().reader.listTexts(".style-notice"), []);
    });
  });
});
