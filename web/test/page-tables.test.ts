// A table that is wider than the screen has labelled fields only if its structure declares each label.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { describeRenderer, type TextRecord } from "./support/renderer.js";

const [FIRST, SECOND] = ["Phenoxymethylpenicillinum", "Dihydrocodeinehydrotartrate"];
const HEADER = `<tr><th>Age<th>${FIRST}<th>${SECOND}`;
const CHILD_ROW = "<tr><td>Child<td>250 mg<td>1 g";
const MARKDOWN_TABLE = `| Age | ${FIRST} | ${SECOND} |\n|-|-|-|\n| Child | 250 mg | 1 g |\n`;

/** Each has exactly the fields of `CHILD_ROW` below `HEADER`. */
const LABELLED_TABLES = [
  `${HEADER}<tr><td>Child<td hidden>id 17<td>250 mg<td>1 g`,
  `${HEADER}<tr><td>Child<td style="display:none">id 17<td>250 mg<td>1 g`,
  `<tr><th>Age<th hidden>Id<th>${FIRST}<th>${SECOND}${CHILD_ROW}`,
  `<tr><th colspan=3>Doses${HEADER}<tr><th>Child<th>250 mg<td>1 g`,
];
const UNLABELLED_RECORDS: TextRecord[] = [
  ...[
    `${HEADER}${CHILD_ROW}<tr><td>Drug<th>Aspirin<th>Codeine${CHILD_ROW}`,
    `${HEADER}${CHILD_ROW}<tr><td><b>Drug</b><td><b>Day 1</b><td><p><b>Day 2</b>${CHILD_ROW}`,
    `${HEADER}${CHILD_ROW}<tr class=heading><td>Drug<td>Aspirin<td>Vitamin B12${CHILD_ROW}`,
    `${HEADER}${CHILD_ROW}<tr><td>Age<td>Day 1<td>Day 2${CHILD_ROW}`,
    `${HEADER}<tr><td>Drug<td>Aspirin<td>Codeine<tr><td colspan=3>By mouth${CHILD_ROW}`,
    `<thead>${HEADER}<tbody><tr><th>Adult<th>500 mg<th>4 g${CHILD_ROW}`,
    `${HEADER}<tr><th>Adult<th>500 mg<th>4 g${CHILD_ROW}`,
    `<thead>${HEADER}<tbody>${CHILD_ROW}<thead><tr><td>Age<td>Day 1<td>Day 2<tbody>${CHILD_ROW}`,
    `${HEADER}<tr><td>Adult<td rowspan=2>500 mg<td>4 g<tr><td colspan=2>Child<td>1 g`,
  ].map((rows) => ({ value: `<table>${rows}</table>`, format: "html" as const })),
  ...["| **Age** | **Aspirin** | **Codeine** |", "| Age | Aspirin | Codeine |"].map((row) => ({
    value: `${MARKDOWN_TABLE}${row}\n| Adult | 300 mg | 30 mg |`,
    format: "markdown" as const,
  })),
];

describe("a table that is wider than the screen", () => {
  describeRenderer((getTab) => {
    test("labels each cell with the heading that is drawn above it", async () => {
      for (const rows of LABELLED_TABLES) {
        await getTab().drawRecord({ value: `<table>${rows}</table>`, format: "html" });
        const expectedFields = ["AgeChild", `${FIRST}250 mg`, `${SECOND}1 g`];
        assert.deepEqual(await getTab().reader.listTexts(".field"), expectedFields, rows);
      }
    });

    test("stays a table below a notice if another row could be its heading", async () => {
      const labelledRecords = [];
      for (const record of UNLABELLED_RECORDS) {
        await getTab().drawRecord(record);
        const tables = await getTab().reader.listTexts(".scroll-notice + .table[tabindex] > table");
        if (tables.length !== 1) labelledRecords.push(record.value);
      }
      assert.deepEqual(labelledRecords, []);
    });

    test("takes a heading row that has no markup and has numbers for data, which is a known issue", async () => {
      const value = `<table>${HEADER}${CHILD_ROW}<tr><td>Taper<td>Day 1<td>Day 2<tr><td>Adult<td>40 mg<td>30 mg</table>`;
      await getTab().drawRecord({ value, format: "html" });
      assert.equal((await getTab().reader.listTexts(".field")).at(-1), `${SECOND}30 mg`);
    });
  });
});
