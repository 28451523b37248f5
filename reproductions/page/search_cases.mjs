// Runs searches against a new cluster, and compares each first hit with the expected key.

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { Cluster, runCheckedCommand } from "./support.mjs";

/** Starts a cluster with one record for each entry of `titlesByKey`, and sets the search `rules` if there are any. */
export function startSearchCluster(titlesByKey, rules) {
  const cluster = Cluster.start(Object.entries(titlesByKey).map(([key, title]) => ({ key, title, value: "Text." })));
  if (rules) {
    const rulesPath = join(cluster.directory, "rules.toml");
    writeFileSync(rulesPath, rules);
    runCheckedCommand(["search-rules", "set", rulesPath, "--config", cluster.editorConfig]);
  }
  raiseFloor(cluster);
  return cluster;
}

/** Makes later searches read a version that includes every acknowledged edit. */
export function raiseFloor(cluster) {
  const version = JSON.parse(
    cluster.runEditor(["put", "barrier", "--value", String(Date.now()), "--json"]).stdout,
  ).version;
  runCheckedCommand(["get", "barrier", "--min-version", String(version), "--config", cluster.clientConfig]);
}

/** `cases` are `[term, expectedKey]`. Returns the verdict for `runCheck`. */
export function checkFirstHits(cluster, cases) {
  let failureCount = 0;
  for (const [term, expectedKey] of cases) {
    const { status, hits, is_approximate: isApproximate } = cluster.searchTitles(term);
    if (status === "refused") throw new Error(`the search for ${term} was refused`);
    const titles = JSON.stringify(hits.slice(0, 2).map(({ title }) => title));
    console.log(`"${term.slice(-60)}": expected ${expectedKey} first, got ${titles}, is_approximate ${isApproximate}`);
    failureCount += Number(hits[0]?.key !== expectedKey);
  }
  return {
    hasBug: failureCount > 0,
    summary: `${failureCount} of ${cases.length} searches did not list the expected record first`,
  };
}
