// F628, promise S4. Needs TPIR_TEST_DATA_DIRECTORY with medquad_guides.jsonl.
//
// Among one million generated titles, the terms of F494 list no guide on their subject in any position. The control
// types the words in full.

import { readFileSync } from "node:fs";
import { Cluster, IS_CONTROL, runCheck } from "./support.mjs";

const CASES = [
  ["backpain", "back pain"],
  ["kidney sto", "kidney stones"],
];

await runCheck(async () => {
  const lines = readFileSync(`${process.env.TPIR_TEST_DATA_DIRECTORY}/medquad_guides.jsonl`, "utf8").trim().split("\n");
  const guides = lines.map((line) => JSON.parse(line));
  const words = guides.flatMap(({ answer }) => answer.toLowerCase().match(/[a-z]+/g) ?? []);
  let seed = 1;
  const drawWord = () => {
    seed = (seed * 16807) % 2147483647;
    return words[seed % words.length];
  };
  const cluster = Cluster.start([
    ...guides.map(({ id, question, answer }) => ({ key: id, title: question, value: answer.slice(0, 1500) })),
    ...Array.from({ length: 1_000_000 }, (_, index) => ({
      key: `generated-${index}`,
      title: Array.from({ length: 5 }, drawWord).join(" "),
      value: "x",
    })),
  ]);
  let missCount = 0;
  for (const [term, subject] of CASES) {
    const { hits } = cluster.searchTitles(IS_CONTROL ? subject : term);
    const index = hits.findIndex(({ title }) => title.toLowerCase().includes(subject));
    console.log(`${term}: the first title with "${subject}" has index ${index} of ${hits.length} hits`);
    missCount += Number(index < 0);
  }
  return { hasBug: missCount > 0, summary: `${missCount} of ${CASES.length} searches list no title with the subject` };
});
