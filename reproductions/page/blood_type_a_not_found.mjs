// Promise S4: a term matches words with signs, such as "O-".
//
// "A-" and "A+" find nothing although titles have them, and "A negative" omits "Blood type A-" and lists another blood
// type as an exact match. Cause: "a" is a stop word, so writer/indexer.rs in crates/core/search/src gives it no
// posting, Query::add_word clears the lists of a designation, and split_tokens does not treat "A" before a sign's name
// as one. The control uses blood type B.

import { Cluster, IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(async () => {
  const type = IS_CONTROL ? "B" : "A";
  const titles = [`Blood type ${type}-`, `Blood type ${type}+`, "O negative donors", "Asthma"];
  const cluster = Cluster.start(titles.map((title) => ({ key: title, title, value: "A guide." })));
  const cases = [
    [`${type}-`, titles[0]],
    [`${type}+`, titles[1]],
    [`${type} negative`, titles[0]],
  ];
  let failureCount = 0;
  for (const [term, expectedTitle] of cases) {
    const { hits, is_approximate: isApproximate } = cluster.searchTitles(term);
    console.log(`"${term}": got [${hits.map(({ title }) => title)}], is_approximate ${isApproximate}`);
    failureCount += Number(!hits.some(({ title }) => title === expectedTitle));
  }
  return {
    hasBug: failureCount > 0,
    summary: `${failureCount} of ${cases.length} searches missed the title of their blood type`,
  };
});
