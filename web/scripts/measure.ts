// Measures visits to the page in Chromium over emulated links, against a running local cluster with a relay.
// TPIR names the executable, and TPIR_WEB_ASSETS another build of the page.

import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { parseArgs } from "node:util";
import { createClient, loadConfig } from "tpir-client/node";
import { launchBrowser } from "../test/support/browser.js";
import { throttleProcessGroup } from "./measure/cpu-throttle.js";
import { EmulatedLink, type LinkProfile } from "./measure/emulated-link.js";
import { startOrigin } from "./measure/origin.js";
import { type Sample, SCENARIOS } from "./measure/scenarios.js";
import { Waterfall } from "./measure/waterfall.js";

const USAGE =
  "usage: npm run measure -- CLIENT_CONFIG KEY TERM [VISIT_COUNT] [--json] [--waterfall] [--profile NAME]...";
const NODE_LOOKUP_COUNT = 100;

type Profile = LinkProfile & { cpuSlowdown: number };
type Summary = Record<string, { p50: number; p95: number }>;

const SLOW_4G: Profile = {
  downMegabitsPerSecond: 1.6,
  upMegabitsPerSecond: 0.75,
  roundTripMs: 150,
  lossRate: 0,
  cpuSlowdown: 1,
};
const PROFILES: Record<string, Profile> = {
  "slow-4g": SLOW_4G,
  "fast-4g": { ...SLOW_4G, downMegabitsPerSecond: 12, upMegabitsPerSecond: 5, roundTripMs: 50 },
  "slow-4g-slow-cpu": { ...SLOW_4G, cpuSlowdown: 4 },
  "slow-4g-lossy": { ...SLOW_4G, lossRate: 0.01 },
};

const { values: options, positionals } = parseArgs({
  options: { json: { type: "boolean" }, waterfall: { type: "boolean" }, profile: { type: "string", multiple: true } },
  allowPositionals: true,
});
const [configFile = "", key = "", term = "", visitCount = "7"] = positionals;
if (!term || !/^[1-9]\d*$/.test(visitCount)) throw new Error(USAGE);
const profiles = (options.profile ?? Object.keys(PROFILES)).map((name) => {
  const profile = PROFILES[name];
  if (!profile) throw new Error(`--profile must be one of ${Object.keys(PROFILES).join(", ")}, got ${name}`);
  return { name, profile };
});

await checkArguments();
if (!options.json) await measureNodeClient();
const summaries: Record<string, Summary> = {};
for (const { name, profile } of profiles) {
  const summary = summarizeSamples(await measurePage(profile));
  summaries[name] = summary;
  if (options.json) continue;
  console.log(`${name}: median, p95`);
  for (const [label, { p50, p95 }] of Object.entries(summary)) console.log(`  ${label}: ${p50}, ${p95}`);
}
if (options.json) console.log(JSON.stringify(summaries));

/** The scenarios would wait in vain for a guide or a hit. */
async function checkArguments(): Promise<void> {
  const client = await createClient(await loadConfig(configFile), { floorStore: null });
  const { status } = await client.get(key, { acceptsLateResult: true });
  const { hits } = await client.search(term, { acceptsLateResult: true });
  await client.close();
  if (status !== "found") throw new Error(`no record has the key ${key}`);
  if (hits.length === 0) throw new Error(`the term ${term} has no hit`);
}

async function measureNodeClient(): Promise<void> {
  const client = await createClient(await loadConfig(configFile), { floorStore: null });
  for (const lookupCount of [1, NODE_LOOKUP_COUNT]) {
    const [startUsage, startTime] = [process.cpuUsage(), performance.now()];
    for (let index = 0; index < lookupCount; index++) await client.get(key, { acceptsLateResult: true });
    const { user, system } = process.cpuUsage(startUsage);
    const [cpu, elapsed] = [(user + system) / 1000, performance.now() - startTime].map((total) => total / lookupCount);
    console.log(`Node.js, ${lookupCount} lookups: ${cpu?.toFixed(1)} ms CPU and ${elapsed?.toFixed(1)} ms each`);
  }
  await client.close();
}

async function measurePage(profile: Profile): Promise<Sample[]> {
  const [link, directory] = [new EmulatedLink(profile), await mkdtemp(join(tmpdir(), "tpir-measure-"))];
  const origin = await startOrigin(configFile, link, directory);
  const browser = await launchBrowser("chromium", { trustedKeyHash: origin.keyHash });
  const samples: Sample[] = [];
  try {
    while (samples.length < Number(visitCount)) {
      const sample: Sample = {};
      for (const runScenario of SCENARIOS) {
        const context = await browser.createBrowserContext();
        const page = await context.newPage();
        const waterfall = options.waterfall ? new Waterfall(page) : undefined;
        const stopThrottle = throttleProcessGroup(browser.process()?.pid ?? NaN, profile.cpuSlowdown);
        Object.assign(sample, await runScenario({ page, origin, link, key, term, waterfall }).finally(stopThrottle));
        await context.close();
      }
      samples.push(sample);
    }
  } finally {
    await browser.close();
    origin.stop();
    link.close();
    await rm(directory, { recursive: true });
  }
  return samples;
}

function summarizeSamples(samples: Sample[]): Summary {
  const entries = Object.keys(samples[0] ?? {}).map((label) => {
    const values = samples.map((sample) => Math.round(sample[label] ?? NaN)).sort((left, right) => left - right);
    const [p50, p95] = [0.5, 0.95].map((rank) => values[Math.ceil(rank * values.length) - 1]);
    return [label, { p50, p95 }];
  });
  return Object.fromEntries(entries);
}
