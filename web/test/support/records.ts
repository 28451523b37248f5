// The table of the test clusters.

import { createHash } from "node:crypto";

export const MARKUP = '<img src="x" onerror="document.title = 1"><script>document.title = 2</script>';
export const BINARY_VALUE = Uint8Array.from({ length: 256 }, (_, index) => index);
export const KIDNEY_GUIDE = { key: "guide/kidney", title: "Kidney stones", value: "Drink water.\nSee a doctor." };
export const ENGLISH_DOSE = "2 tablets every 8 hours, not more than 6.";
export const ARABIC_DOSE = "قرصان كل 8 ساعات.";

/** Markdown would drop or change a character in each of these paragraphs, so an undeclared record must be text. */
export const LITERAL_TEXT = [
  "> 38 °C needs a doctor",
  "Take 2~3 tablets every 4~6 hours",
  "The dose is 2*3*4 mg",
  "[note]: 5mg",
  "# of doses: 4",
  "*Ask first. Barley* is unsafe",
  "[run](javascript:alert(1))",
  "Use <5 mg or >2 mg",
  "A disorder of the inner ear.    It causes vertigo.",
].join("\n\n");

const MARKDOWN_GUIDE = `## How to take it

Swallow **whole**, with *water*. It has 5 &micro;g of lactose.

| Age | Dose | Maximum in 24 hours |
|---|--:|---|
| 6 to 11 years | 250 mg | 4 doses |
| Adults | 1000 mg | 4000 mg | never more |

#### Steps

1. Check the label.
3. Wait 4 hours.
   - Even if the pain returns.

Read [the leaflet](https://example.org/leaflet).

${"Keep it away from children. ".repeat(60)}`;

const CLINIC = `{"Facility_Name": "Riverside Clinic", "Town": "Dothan", "2": "second", "1": "first", "Rating": 4.50,
  "Id": 12345678901234567890, "Open": true, "Note": "", "Services": ["X-ray", "<b>Lab</b>"], "Hours": {"Mon": "9-5"}}`;

const LEAFLET_SENTENCES = [
  "Keep this leaflet, because you may need to read it again.",
  "Ask a pharmacist if you have any further questions.",
  "Do not take a double dose to make up for a forgotten one.",
  "Store the pack below 25 °C, out of the reach of children.",
  "Tell a nurse if any side effect becomes serious.",
  "Swallow each capsule whole, before or after a meal.",
  "Do not drive or use machines if you feel dizzy.",
  "Return what is left over to your chemist.",
];

/** Enough similar text for the publisher to train a dictionary. */
export const LEAFLETS = Array.from({ length: 400 }, (_, index) => {
  const digest = createHash("sha256").update(String(index)).digest();
  const sentences = Array.from(digest, (byte) => LEAFLET_SENTENCES[byte % LEAFLET_SENTENCES.length]);
  return { key: `leaflet/${index}`, title: `Leaflet ${digest.toString("hex")}`, value: sentences.join(" ") };
});

export const RECORDS = [
  KIDNEY_GUIDE,
  { key: "guide/ménière", title: "Ménière’s disease", value: "A disorder of the inner ear.    It causes vertigo." },
  { key: "markup", title: `Markup ${MARKUP}`, value: MARKUP },
  { key: "binary", value_base64: Buffer.from(BINARY_VALUE).toString("base64") },
  { key: "guide/paracetamol", title: "Paracetamol", value: MARKDOWN_GUIDE, value_format: "markdown" },
  { key: "literal", value: LITERAL_TEXT },
  { key: "nested-list", value: `${"- ".repeat(1500)}end`, value_format: "markdown" },
  {
    key: "indented-list",
    value: Array.from({ length: 40 }, (_, depth) => `${"  ".repeat(depth)}- end`).join("\n"),
    value_format: "markdown",
  },
  { key: "nested-json", value: `${"[".repeat(1500)}"end"${"]".repeat(1500)}` },
  { key: "clinic", title: "Riverside Clinic", value: CLINIC },
  {
    key: "guide/bilingual",
    title: "جرعة الباراسيتامول",
    value_format: "markdown",
    value: `${ARABIC_DOSE}\n${ENGLISH_DOSE}\n\n- ${ARABIC_DOSE}\n- ${ENGLISH_DOSE}\n\n| العمر | الجرعة |\n|---|---|\n| ${ARABIC_DOSE} | ${ENGLISH_DOSE} |`,
  },
  { key: "guide/vitamin", title: "فيتامين 4 000 IU", value: "Colecalciferol بجرعة", value_language: "ar" },
  {
    key: "guide/thyroid",
    title: "Levothyroxine &lt;5 &micro;g <b>",
    value: "<h1>Levothyroxine &lt;5 µg &lt;b></h1><p>Daily",
    value_format: "html",
  },
  { key: "hospital/dothan", title: "Memorial Hospital", value: "Dothan" },
  { key: "hospital/salem", title: "Memorial  Hospital", value: "Salem" },
  { key: "hospital/park", title: "Memorial Hospital Park", value: "Park" },
  ...LEAFLETS,
];
