// Promises S3 and S6: hits are listed best first, and a corrected match is flagged.
//
// A correctly spelt drug name lists a different drug first, above the title that has the typed word: "quinine" lists
// Quinidine, and "prednisone" lists Prednisolone. `is_approximate` is false, so the page says "2 guides found".
// Cause: compare_words in crates/core/search/src/ranking.rs gives a "derived" word (five shared bytes) the quality 0.6
// even if the typed word is in the vocabulary, and compute_score then prefers the shorter title. FULL_MATCH_SCORE
// protects a literal match only in terms of two or more words. The control gives both titles the same length.

import { Cluster, IS_CONTROL, runCheck } from "./support.mjs";

const SUFFIX = " oral solution: dose, side effects and warnings";
const PAIRS = [
  ["Quinine", "Quinidine"],
  ["Prednisone", "Prednisolone"],
];

await runCheck(async () => {
  const cluster = Cluster.start(
    PAIRS.flatMap(([name, otherName]) => [
      { key: name, title: name + SUFFIX, value: "A guide." },
      { key: otherName, title: otherName + (IS_CONTROL ? SUFFIX : ""), value: "A guide." },
    ]).concat(
      ["Asthma", "Gout", "Acne", "Migraine", "Measles", "Stroke"].map((title) => ({
        key: title,
        title,
        value: "A guide.",
      })),
    ),
  );
  let failureCount = 0;
  for (const [name] of PAIRS) {
    const { hits, is_approximate: isApproximate } = cluster.searchTitles(name.toLowerCase());
    console.log(`"${name}": got [${hits.map(({ key }) => key)}], is_approximate ${isApproximate}`);
    failureCount += Number(hits[0]?.key !== name);
  }
  return {
    hasBug: failureCount > 0,
    summary: `${failureCount} of ${PAIRS.length} drug names listed another drug first`,
  };
});
