// Promises S4 and S8: "O-" is not "O+", and keywords find a record as title words do.
//
// A search lists the record with the opposite sign first, and does not flag the result as approximate.
// Causes, in crates/core/search/src:
// - Keywords: OwnedEntry::new in writer/indexer.rs stores folded words without their signs, and match_hints in
//   ranking.rs compares them with compare_words, so the keyword "O+" is a literal match for "O-".
// - Titles: the opposite sign only lowers one word's quality to MISMATCH_QUALITY, so a short "O+" title outscores a
//   longer "O-" one. Token::contradicts in token.rs also ignores a typed sign that is named, as in "O negative".
// The control puts the signs in titles of equal length.

import { Cluster, IS_CONTROL, runCheck } from "./support.mjs";

const SUBTITLE = ": who can give blood and who can receive a transfusion";
const createRecord = (key, title, keyword) =>
  IS_CONTROL
    ? { key, title: `${title} ${keyword}`, value: "A guide." }
    : { key, title, keywords: keyword, value: "A guide." };

await runCheck(async () => {
  const cluster = Cluster.start([
    createRecord("her2-positive", "Trastuzumab", "HER2+"),
    createRecord("her2-negative", "Palbociclib tablets", "HER2-"),
    createRecord("rh-positive", "Routine antenatal care", "Rh+"),
    createRecord("rh-negative", "Anti-D injections in pregnancy", "Rh-"),
    { key: "o-positive", title: `Blood type O+${IS_CONTROL ? SUBTITLE : ""}`, value: "A guide." },
    { key: "o-negative", title: `Blood type O-${SUBTITLE}`, value: "A guide." },
  ]);
  const cases = [
    ["HER2-", "her2-negative"],
    ["Rh-", "rh-negative"],
    ["blood type O-", "o-negative"],
    ["blood type O negative", "o-negative"],
  ];
  let failureCount = 0;
  for (const [term, expectedKey] of cases) {
    const { hits, is_approximate: isApproximate } = cluster.searchTitles(term);
    console.log(
      `"${term}": expected ${expectedKey} first, got [${hits.map(({ key }) => key)}], is_approximate ${isApproximate}`,
    );
    failureCount += Number(hits[0]?.key !== expectedKey);
  }
  return {
    hasBug: failureCount > 0,
    summary: `${failureCount} of ${cases.length} searches listed the opposite sign first`,
  };
});
