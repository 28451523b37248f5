// Promises S3, S4 and S6: hits are best first, and a hit that lacks a word of the term is approximate.
//
// A search for a dose with a decimal point takes the tenfold dose for an exact match: "methotrexate 2.5 mg" lists
// "Methotrexate 25 mg" first, and "warfarin 15 mg" reports "Warfarin 1.5 mg" without `is_approximate`.
// Cause: the decimal point splits "2.5" into the words "2" and "5", and match_compounds in
// crates/core/search/src/ranking.rs joins adjacent words, digits included, into a literal match of quality 1.
// The control replaces each tenfold dose with one whose digits differ.

import { Cluster, IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(async () => {
  const titles = {
    "methotrexate-other": `Methotrexate ${IS_CONTROL ? 30 : 25} mg injection`,
    "methotrexate-2.5": "Methotrexate 2.5 mg tablets for weekly use",
    "warfarin-other": `Warfarin ${IS_CONTROL ? "3.7" : "1.5"} mg`,
  };
  const otherTitles = ["Asthma", "Gout", "Acne", "Migraine", "Measles", "Stroke"].map((title) => [title, title]);
  const cluster = Cluster.start(
    [...Object.entries(titles), ...otherTitles].map(([key, title]) => ({ key, title, value: "A guide." })),
  );
  const describeResults = (term) => {
    const results = cluster.searchTitles(term);
    console.log(
      `"${term}": got [${results.hits.map(({ title }) => title).join("; ")}], is_approximate ${results.is_approximate}`,
    );
    return results;
  };
  const isTenfoldFirst = describeResults("methotrexate 2.5 mg").hits[0]?.key !== "methotrexate-2.5";
  const absentDose = describeResults("warfarin 15 mg");
  const isReportedExact = absentDose.hits.length > 0 && !absentDose.is_approximate;
  const summary = `another dose was listed first: ${isTenfoldFirst}; another dose was reported as an exact match: ${isReportedExact}`;
  return { hasBug: isTenfoldFirst || isReportedExact, summary };
});
