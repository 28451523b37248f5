// Promise S8: one prefixed credential's records take at most five hits more than all others so far.
//
// The limit counts bytes. If the owner's records have long titles, each lets several of the credential's records pass.
// In the control, the owner's titles are shorter than 128 bytes.

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { raiseFloor, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck, runCheckedCommand } from "./support.mjs";

const MAX_LEAD = 5;
const SUBTITLE = IS_CONTROL
  ? ", a guide for parents and carers on recognising an attack and using inhalers"
  : ", a guide for parents and carers on recognising an attack, using inhalers and spacers, avoiding triggers at home and at school, and deciding when to call a doctor or an ambulance";

await runCheck(async () => {
  const listIndexes = (count) => Array.from({ length: count }, (_, index) => index);
  const cluster = startSearchCluster(
    Object.fromEntries(
      listIndexes(10).map((index) => [`guide-${index}`, `Asthma in children, part ${index}${SUBTITLE}`]),
    ),
  );
  const [editorPath, tablePath] = ["shop.toml", "shop.jsonl"].map((name) => join(cluster.directory, name));
  const publisherConfig = JSON.parse(
    runCheckedCommand(["cluster", "status", "--dir", cluster.directory, "--json"]),
  ).processes.find(({ role }) => role === "publisher").config;
  runCheckedCommand([
    "editor",
    "add",
    "shop",
    "--prefix",
    "shop/",
    "--output",
    editorPath,
    "--config",
    publisherConfig,
  ]);
  writeFileSync(
    tablePath,
    listIndexes(40)
      .map((index) => `${JSON.stringify({ key: `shop/${index}`, title: `Asthma cure ${index}`, value: "Buy." })}\n`)
      .join(""),
  );
  runCheckedCommand(["import", tablePath, "--config", editorPath]);
  raiseFloor(cluster);
  const pattern = cluster
    .searchTitles("asthma")
    .hits.map(({ key }) => (key.startsWith("shop/") ? "S" : "o"))
    .join("");
  // Hits after the last of the owner's displace nothing.
  let [lead, maxLead] = [0, 0];
  for (const letter of pattern.slice(0, pattern.lastIndexOf("o") + 1))
    maxLead = Math.max(maxLead, (lead += letter === "S" ? 1 : -1));
  return { hasBug: maxLead > MAX_LEAD, summary: `hits (S is the credential's): ${pattern}; largest lead ${maxLead}` };
});
