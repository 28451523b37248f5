// The CSS of a record has its effect, cannot change a meaning, or gets a frame and a notice.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { describe, test } from "node:test";
import { findOccurrences, type Glyph, isOnSameLine } from "./support/glyphs.js";
import { describeRenderer, type RendererTab } from "./support/renderer.js";

const NOTICE = "Content not shown";

/** HTML, and its drawn text. */
const CONVERTED_STYLES = [
  ["<div style='white-space:pre-line'>Tablets: 2\n500 mg each</div>", "Tablets: 2\n500 mg each"],
  ["<div style='white-space:pre-wrap'><b>Tablets: 2\n</b>500 mg</div>", "Tablets: 2\n500 mg"],
  ["<style>.m::before{content:'-'}</style>Store at <span class=m>20</span> °C", "Store at -20 °C"],
  ["<style>p:last-child:after{content:' \\b5 g'}</style><p>50</p>", "50 µg"],
  ["<style>li::marker{content:'Never: '}li::before{content:'\"'}</style><ul><li>aspirin</ul>", 'Never: "aspirin'],
  ["<style>[title='a,b']::before{content:attr(data-l) ': '}</style><p title=a,b data-l=Child>5 mg", "Child: 5 mg"],
  ["<style>@media screen{b::after{content:' mg'}}</style><b>5</b>", "5 mg"],
  ["<style>b:not(i)::after{content:' g'}.a::after{content:' mg'}</style><b class=a>5</b>", "5 mg"],
  [
    `<style>@import url(https://themes.googleusercontent.com/fonts/css?kit=a);
    .a.start{counter-reset:a 0}.b.start{counter-reset:b 0}.a>li{counter-increment:a}.b>li{counter-increment:b}
    .a>li:before{content:"" counter(a,decimal) "."}.b>li:before{content:counter(a,upper-roman) counter(b,lower-latin) ")"}
    li:before{margin-left:-18pt;display:inline-block;min-width:18pt}ol{list-style-type:none}</style><body class=doc-content>
    <ol class="a start"><li>Wash<li>Dial</ol><ol class="b start"><li>Child<li>Adult</ol><ol class=a><li>Inject</ol>
    <ol class="a start"><li>Store</ol>`,
    "1. Wash\n2. Dial\nIIa) Child\nIIb) Adult\n3. Inject\n1. Store".replaceAll(" ", "\u2003"),
  ],
  ["Give <span style='font-size:0'>50 mg<b style='font-size:1rem'> 5 mg</b></span>", `Give ${NOTICE} 5 mg`],
  ["Give <span style='color:transparent'>80 mg</span>", `Give ${NOTICE}`],
  ["<table><col style='visibility:collapse'><tr><td>50 mg</table>", NOTICE],
  ["<p hidden>Give 50 mg</p>", NOTICE],
  ["<dialog>Give 50 mg</dialog>", NOTICE],
  ["<p popover>Give 50 mg</p>", NOTICE],
  ["<p hidden style='display:block'>Give 5 mg</p>", "Give 5 mg"],
];
/** Each applies to the element `#a` of `FRAMED_MARKUP`. */
const UNSUPPORTED_SHEETS = [
  ...[
    "display:grid;grid-template-columns:1fr 1fr",
    "display:flex;flex-direction:row-reverse",
    "display:inline",
    "all:unset",
    "float:right",
    "columns:2",
    "position:absolute",
    "position:relative;left:-9999px",
    "margin-left:300px",
    "text-indent:-9999px",
    "height:0;overflow:hidden",
    "clip-path:inset(50%)",
    "transform:scale(0)",
    "filter:opacity(0)",
    "opacity:0.01",
    "font-size:1px",
    "font-size:calc(1px + 0vw)",
    "color:#fefefe",
    "color:navy;background:navy",
    "color:var(--hidden)",
    "-webkit-text-fill-color:transparent",
    "background:url(cross.png)",
    "unicode-bidi:bidi-override;direction:rtl",
    "writing-mode:vertical-rl",
    "font-feature-settings:'sups'",
    "font-family:Absent,Symbol",
    "font:var(--font)",
    "text-decoration:var(--line)",
    "counter-reset:list-item 4",
    "list-style-type:'-'",
    "animation:hide 1s forwards",
    "white-space:pre",
  ].map((declarations) => `#a{${declarations}}`),
  "#a::before{content:counter(step)}",
  "#a{counter-reset:step}#a::before{counter-increment:step;content:counter(step)}",
  "#a{counter-reset:step}@media (min-width:1px){#a{counter-increment:step}}#a::before{content:counter(step)}",
  "#a::before{content:'\\f00d'}",
  "#a::first-letter{font-size:0}",
  "@media (max-width:600px){#a{display:none}}",
  "@media (min-width:600px){#a::before{content:'-'}}",
  "@supports (color:red){#a{text-decoration:line-through}}",
  "@layer base{#a{visibility:hidden}}",
  "body{#a{text-decoration:line-through}}",
  ":where(#a){text-decoration:line-through}",
  "@font-face{font-family:Icons;src:url(icons.woff)}#a{font-family:Icons}",
];
const FRAMED_MARKUP = "<div id=a>Child   <b>5 mg</b></div><p>Adult</p>";
/** HTML, and the text of its one frame. */
const UNSUPPORTED_RECORDS = [
  ...UNSUPPORTED_SHEETS.map((sheet) => [`<style>${sheet}</style>${FRAMED_MARKUP}`, "Child 5 mg"]),
  ["<style>@scope (p){b{display:none}}</style><p>5 mg", "5 mg"],
  ["<style>html{transform:scaleX(-1)}</style><p>5 mg", "5 mg"],
  ["<style media='(min-width:1px)'>b{display:none}</style>Give <b>5 mg</b>", "5 mg"],
  ["<style>b::before{content:'';display:inline-block;width:8px;border-top:solid}</style><b>20</b>", NOTICE],
  ["<table><col style='visibility:collapse'><tr><td colspan=2>5 mg</table>", "5 mg"],
  ["<table background=dark.png><tr><td>5 mg</table>", "5 mg"],
  ["Give <b style='outline:1px solid'>5 mg</b>", "5 mg"],
  ["<pre><code style='position:absolute'>5 mg</code></pre>", "5 mg"],
  ["<p>Give if <i style='padding:8px;background:green'></i>", NOTICE],
  ["<style>p{overflow:hidden}@media (max-width:600px){p{height:0}}</style><p>5 mg", "5 mg"],
  ["Give <font color=ffffff>50 mg</font>", "50 mg"],
  ["Give <s style='text-decoration:none'>5 mg</s>", "5 mg"],
  ["10<span style='vertical-align:4px'>a</span>", "a"],
  [`<style>${"b{top:0}".repeat(500)}</style>${"<b></b>".repeat(500)}5 mg`, "5 mg"],
];
/** HTML whose text only a dropped style separates, and its drawn text. */
const SEPARATED_BOXES = [
  ...[
    "margin-right:1em",
    "padding-inline-end:6px",
    "position:absolute",
    "float:left",
    "display:inline-block;width:2em",
  ].map((style) => [`<style>li::before{content:'-';${style}}</style><ul><li>25 °C</ul>`, "-\u200325 °C"]),
  ["<style>li::marker{content:'-'}</style><ul><li>25 °C</ul>", "-\u200325 °C"],
  ["<p dir=rtl><span style='margin-left:1em'>-</span>25</p>", "-\u200325"],
  ["Keep at<span style='margin-left:1em'>-</span>20 °C", "Keep at\u2003-20 °C"],
  ["<div style='display:grid;grid-template-columns:1fr 1fr'><b>Day 1</b><b>5 mg</b></div>", "Day 1\n5 mg"],
  ["<div style='display:flex'>Age 2<span>5 ml</span></div>", "Age 2\n5 ml"],
  ["<span style='display:block'>-</span>20 °C", "-\n20 °C"],
];
const WORD_TAB = "<span style='mso-tab-count:1'>&nbsp; </span>";
/** HTML, its drawn text, and the number of its frames. */
const SPACED_COLUMNS: [string, string, number][] = [
  ...["\t", WORD_TAB, "&nbsp;".repeat(8)].map((gap): [string, string, number] => [
    `<div>Drug${gap}Child</div><div><b>Morphine${gap}</b>2 mg<br>${gap}3 mg</div>`,
    "Drug\n⇥ Child\nMorphine\n⇥ 2 mg\n⇥ 3 mg",
    2,
  ]),
  ["<div>Drug\tChild\tAdult<br>Aspirin\t\t300 mg</div>", "Drug\n⇥ Child\n⇥ Adult\nAspirin\n⇥⇥ 300 mg", 1],
  [`<div>Drug\tChild\tAdult<br>Aspirin${"&nbsp;".repeat(16)}1 g</div>`, "Drug\n⇥ Child\n⇥ Adult\nAspirin\n⇥⇥ 1 g", 1],
  [
    `<body class="doc-content"><div>${[
      "Drug\tChild\tAdult",
      "Paracetamol oral suspension\t250 mg",
      "Aspirin\t\t&nbsp;300 mg",
    ]
      .join("<br>")
      .replaceAll("\t", "&nbsp;".repeat(8))}</div>`,
    "Drug\n⇥ Child\n⇥ Adult\nParacetamol oral suspension\n⇥ 250 mg\nAspirin\n⇥⇥ 300 mg",
    1,
  ],
  [
    "<div>Drug\tChild dose\tAdult dose<br>Aspirin\t\t 300 mg</div>".replaceAll("\t", "&nbsp;".repeat(8)),
    "Drug\n⇥ Child dose\n⇥ Adult dose\nAspirin\n⇥⇥ 300 mg",
    1,
  ],
  ["<div>Tablets: 2\t500 mg</div>", "Tablets: 2\u2003500 mg", 0],
  ["<div>a)\tChild:\t5 mg</div><div>b)\tAdult:\t10 mg</div>", "a) Child: 5 mg\nb) Adult: 10 mg", 0],
  ["<div>Take 2\n\t500 mg</div><div>or\n\tless</div>", "Take 2 500 mg\nor less", 0],
];
/** Returns a heading and two rows, which only the lengths of their runs of no-break spaces align. */
function createSpacedLines([drug, child, adult]: string[]): string[] {
  const createGap = (length: number): string => "&nbsp;".repeat(length);
  return [
    `${drug}${createGap(30)}${child}${createGap(40)}${adult}`,
    `Aspirin${createGap(72)} <i>300</i> mg`,
    `<a href="https://example.org">Codeine${createGap(24)}</a>7 mg${createGap(41)}60 mg ${"after a meal ".repeat(20)}`,
  ];
}
const SPACED_MARKUP: ((lines: string[]) => string)[] = [
  (lines) => lines.map((line) => `<p><span>${line}</span></p>`).join("\n"),
  (lines) => `<p>Tablets: 2\t500 mg<br><span>${lines.join("<br>\n")}</span><br>Ask first.</p>`,
  (lines) => `<div><div>${lines[0]}</div><h2>Pain</h2><section><p>${lines[1]}</section>${lines[2]}</div>`,
  (lines) => `<table><tr><td>${lines.join("<tr><td>")}</table>`,
  (lines) => `<table><tr><td>${lines.join("<br>")}<td>a<br>b<br>c</table>`,
];
/** Each has a private encoding, or is unknown. */
const UNKNOWN_FONTS = [
  ...[
    "Marlett",
    "Bookshelf Symbol 7",
    "MS Reference Specialty",
    "Monotype Sorts",
    "Euclid Symbol",
    "MathematicalPi-One",
  ],
  ...["WP Greek Century", "Kruti Dev 010", ".VnTime", "VNI-Times", "Arial Armenian", "Times New Roman Phonetic"],
  ...["Libre Barcode 39 Text", "Material Icons", "Segoe MDL2 Assets", "Zawgyi-One", "Light"],
];
/** HTML, and the texts of its frames. */
const FONT_RECORDS: [string, ...string[]][] = [
  ...UNKNOWN_FONTS.flatMap((name): [string, string][] => [
    [`Give 50 <span style="font-family:'${name}',serif">mg</span>`, "mg"],
    [`Give 50 <font face="${name}, serif">mg</font>`, "mg"],
    [`Give 50 <span style="font:12pt Arial,'${name}'">mg</span>`, "mg"],
  ]),
  ["<style>body{font-family:Preeti}</style><p>5 mg</p><p><b>10 mg</b></p>", "5 mg 10 mg"],
  ["<style>b::after{content:'mg';font-family:Preeti}</style><b>5 </b>", "mg"],
  ["<p style='font-family:Arial'>Give <b>50 \uf06dg</b>", "50 \uf06dg"],
  [
    "<p style='font-family:Preeti'> <span style='font-family:Arial'>5 mg</span><span style='font-family:Marlett'></span>",
  ],
  ["<style>@font-face{font-family:Brand;src:local(Arial)}</style><p style='font-family:Brand,serif'>5 mg"],
  ...[
    "@font-face{font-family:Brand;src:local(Marlett)}",
    "@font-face{font-family:Brand;src:local(Arial),url(icons.woff)}",
    "@font-face{font-family:Brand;src:local(Arial);unicode-range:U+30-39}",
    "@font-face{font-family:Brand;src:local(Arial)}@font-face{font-family:Brand;src:url(icons.woff)}",
    "@media (min-width:600px){@font-face{font-family:Brand;src:local(Arial)}}",
  ].map((sheet): [string, string] => [`<style>${sheet}</style><p style='font-family:Brand'>5 mg`, "5 mg"]),
  ...[
    '"Aptos Display",sans-serif',
    '"Calibri Light","sans-serif"',
    '"Franklin Gothic Demi Cond"',
    '"Arial Rounded MT Bold"',
    '"ＭＳ 明朝",serif',
    "宋体",
    "Times New Roman",
    '"Noto Naskh Arabic"',
    '"Source Sans Pro"',
    '-apple-system,BlinkMacSystemFont,"Segoe UI",Roboto,"Helvetica Neue","Apple Color Emoji","Segoe UI Symbol"',
    'SFMono-Regular,Menlo,Monaco,Consolas,"Liberation Mono","Courier New",monospace',
    "initial",
  ].map((names): [string] => [`<p style='font-family:${names}'>5 mg`]),
];
/** Declarations, and a property whose computed value they must change. */
const KEPT_STYLES = [
  ["font-weight:bold", "font-weight"],
  ["font-style:italic", "font-style"],
  ["text-decoration:underline", "text-decoration-line"],
  ["color:red", "color"],
  ["background:yellow", "background-color"],
  ["border-bottom:1px solid", "border-bottom-style"],
  ["margin-left:1in", "margin-left"],
  ["direction:rtl", "direction"],
];

/** Draws `value`, and returns its text, the text of each frame, and the number of notices about frames. */
async function drawHtml(tab: RendererTab, value: string): Promise<[string, string[], number]> {
  await tab.drawRecord({ value, format: "html" });
  return (await tab.reader.page.evaluate(`[
    document.querySelector(".tpir-record > div").innerText.trim(),
    [...document.querySelectorAll(".tpir-record *")]
      .filter((element) => getComputedStyle(element).outlineStyle === "dotted")
      .map((element) => element.innerText.replace(/\\s+/g, " ").trim()),
    document.querySelectorAll(".style-notice").length,
  ]`)) as [string, string[], number];
}

function getComputedValue(tab: RendererTab, selector: string, property: string): Promise<unknown> {
  const element = `document.querySelector("#guide-text ${selector}")`;
  return tab.reader.page.evaluate(`getComputedStyle(${element}).getPropertyValue("${property}")`);
}

describe("the CSS of a record", () => {
  describeRenderer((getTab) => {
    test("breaks lines, generates text and hides text as it does in a browser", async () => {
      for (const [value = "", expectedText] of CONVERTED_STYLES) {
        assert.deepEqual(await drawHtml(getTab(), value), [expectedText, [], 0], value);
      }
    });

    test("keeps a gap or a line break where a dropped style separates two texts", async () => {
      for (const [value = "", expectedText] of SEPARATED_BOXES) {
        assert.equal((await drawHtml(getTab(), value))[0], expectedText, value);
      }
    });

    test("leaves no field that tabs or no-break spaces aligned under another heading", async () => {
      for (const [value, ...expected] of SPACED_COLUMNS) {
        const [text, frames] = await drawHtml(getTab(), value);
        assert.deepEqual([text, frames.length], expected, value);
      }
    });

    test("keeps a dose below its heading if runs of no-break spaces of several lengths position it", async () => {
      const headings = [
        ["Drug", "Child", "Adult"],
        ["دواء", "للطفل", "للبالغ"],
      ];
      for (const [createMarkup, labels] of SPACED_MARKUP.flatMap((create) =>
        headings.map((labels) => [create, labels] as const),
      )) {
        const value = createMarkup(createSpacedLines(labels));
        const glyphs = await getTab().drawGlyphs({ value, format: "html" });
        const findGlyph = (text = ""): Glyph => findOccurrences(glyphs, text)[0]?.[0] ?? assert.fail(text);
        for (const [drug, dose, columnIndex] of [
          ["Aspirin", "300", 2],
          ["Codeine", "7 mg", 1],
          ["Codeine", "60 mg", 2],
        ] as const) {
          const distances = labels.map((label) => Math.abs(findGlyph(label).x - findGlyph(dose).x));
          assert.ok(isOnSameLine(findGlyph(drug), findGlyph(dose)), `${dose} in ${value}`);
          assert.equal(distances.indexOf(Math.min(...distances)), columnIndex, `${dose} in ${value}`);
        }
        const layout = await getTab().reader.page.evaluate(`[
          document.querySelectorAll(".scroll-notice").length,
          document.documentElement.scrollWidth <= document.documentElement.clientWidth,
        ]`);
        assert.deepEqual(layout, [1, true], value);
        assert.ok((await getTab().listLinks()).includes("https://example.org/"), value);
      }
    });

    test("wraps prose that has runs of no-break spaces, also between rows that scroll", async () => {
      const sentence = "Take the tablets with a glass of water and do not lie down for half an hour afterwards";
      const prose = `<p>${sentence}.&nbsp; ${sentence}&nbsp;&nbsp; too.</p><p>1.${"&nbsp;".repeat(7)} ${sentence}</p>`;
      const [heading, row] = createSpacedLines(["Drug", "Child", "Adult"]);
      for (const value of [prose + prose.replace("too", "&nbsp;too"), `<p>${heading}</p>${prose}<p>${row}</p>`]) {
        const sentences = findOccurrences(await getTab().drawGlyphs({ value, format: "html" }), sentence);
        assert.ok(sentences.length >= 3 && sentences.flat().every((glyph) => glyph.isVisible), value);
      }
    });

    test("keeps the columns of preformatted text", async () => {
      const value = "<p style='white-space:pre'>Age  Morning  Night\n1             5 mg\n10   70 mg</p>";
      const glyphs = await getTab().drawGlyphs({ value, format: "html" });
      const getLeft = (text: string): number => Math.round(findOccurrences(glyphs, text)[0]?.[0]?.x ?? assert.fail());
      assert.deepEqual([getLeft("5"), getLeft("70")], [getLeft("Night"), getLeft("Morning")]);
    });

    test("keeps list markers, emphasis, colours, borders, indentation and direction", async () => {
      await drawHtml(getTab(), "<ol style='list-style:lower-alpha'><li>5 mg</ol>");
      assert.equal(await getComputedValue(getTab(), "li", "list-style-type"), "lower-alpha");
      for (const [declarations, property = ""] of KEPT_STYLES) {
        const [, frames] = await drawHtml(getTab(), `<p>Adult</p><p style="${declarations}">Child</p>`);
        assert.deepEqual(frames, [], declarations);
        const plainValue = await getComputedValue(getTab(), "p", property);
        assert.notEqual(await getComputedValue(getTab(), "p + p", property), plainValue, declarations);
      }
    });

    test("frames an element with any other declaration, pseudo-element or at-rule, and requests nothing", async () => {
      for (const [value = "", expectedText] of UNSUPPORTED_RECORDS) {
        assert.deepEqual((await drawHtml(getTab(), value)).slice(1), [[expectedText], 1], value.slice(0, 200));
      }
      assert.deepEqual(getTab().unexpectedRequests, []);
    });

    test("frames text in any font that is not known to draw the stored characters", async () => {
      for (const [value, ...expectedTexts] of FONT_RECORDS) {
        const [text, ...signs] = await drawHtml(getTab(), value);
        assert.deepEqual(signs, [expectedTexts, expectedTexts.length], value);
        assert.ok(!text.includes(NOTICE), value);
      }
    });

    test("frames nothing in an ordinary export", async () => {
      for (const name of [
        "word_export",
        "cms_export",
        "libreoffice_export",
        "google_docs_export",
        "drug_label_export",
      ]) {
        const [text, ...signs] = await drawHtml(getTab(), await readFile(`test/guides/${name}.html`, "utf8"));
        assert.deepEqual(signs, [[], 0], name);
        assert.doesNotMatch(text, /\ufffd|not shown/, name);
        await getTab().reader.checkAppearance(name);
      }
    });
  });
});
