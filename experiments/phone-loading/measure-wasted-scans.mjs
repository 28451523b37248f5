// Prints the scan servers' CPU time for visits of which half end after the search, with and without early masks.
// Usage: node measure-wasted-scans.mjs CLIENT_CONFIG TERM SCAN_SERVER_PID...

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { createClient, loadConfig } from "../../web/lib/node.js";

const VISIT_COUNT = 20;
const CLOCK_TICK_MS = 10;
const [configFile, term, ...processIds] = process.argv.slice(2);
const config = { ...(await loadConfig(configFile)), direct_fallback: false };

function readCpuMs() {
  const ticks = processIds.flatMap((id) => readFileSync(`/proc/${id}/stat`, "utf8").split(" ").slice(13, 15));
  return CLOCK_TICK_MS * ticks.reduce((sum, count) => sum + Number(count), 0);
}

for (const sendsMasksEarly of [false, true, false, true, false, true]) {
  const startMs = readCpuMs();
  for (let index = 0; index < VISIT_COUNT; index++) {
    const client = await createClient(config, { floorStore: null, sendsMasksEarly });
    await client.prepare("search");
    const { hits } = await client.search(term, { acceptsLateResult: true, preparesGet: true });
    await sleep(400);
    if (index % 2 === 0) await client.get(hits[0].key, { acceptsLateResult: true });
    await client.close();
  }
  console.log(`sendsMasksEarly ${sendsMasksEarly}: ${(readCpuMs() - startMs) / VISIT_COUNT} ms for each visit`);
}
