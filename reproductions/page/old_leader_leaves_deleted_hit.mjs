// Promises S2, C9 and O8: a search never includes a deleted record, and shows every edit after 60 s, also during an upgrade.
//
// During the rolling upgrade from 0.2.0, the first new leader rebuilds the search index at once, with postings for inner
// words and pair pages, although a publisher of 0.2.0 remains. If that publisher then becomes the leader, its deletions
// and renames leave those postings. The only repair is a relayout, which does not start while one operator is down, so
// searches list the deleted record and the old title indefinitely, even after the last publisher is upgraded.
// Cause: crates/core/search/src/writer/statistics.rs relies on that relayout, and readers do not learn that the index is
// stale. The control makes the same edits under a leader of the new release. It needs TPIR_0_2_0.

import { spawn } from "node:child_process";
import { existsSync, openSync, readFileSync, writeFileSync } from "node:fs";
import { get } from "node:https";
import { join } from "node:path";
import {
  addCleanupAction,
  BASE_PORT,
  Cluster,
  createTemporaryDirectory,
  IS_CONTROL,
  runCheck,
  runCheckedCommand,
  runCommand,
  sleep,
} from "./support.mjs";

const OLD_INDEX = 2;
const RECORDS = [
  { key: "withdrawn", title: "HbA1c home test", value: "A guide." },
  { key: "renamed", title: "HbA1c target 90 mmol", value: "A guide." },
  ...["Asthma", "Gout", "Acne"].map((title) => ({ key: title, title, value: "A guide." })),
];

function readStatus(index) {
  return new Promise((resolve) => {
    const options = {
      host: "127.0.0.1",
      port: BASE_PORT + 2 * index,
      path: "/v1/status",
      rejectUnauthorized: false,
      agent: false,
    };
    get(options, async (reply) => resolve(JSON.parse(Buffer.concat(await reply.toArray()).toString()))).on(
      "error",
      () => resolve({}),
    );
  });
}

async function waitForLeader() {
  for (let attempt = 0; attempt < 150; attempt++) {
    const statuses = await Promise.all([0, 1, 2].map(readStatus));
    const index = statuses.findIndex(
      (status) => status.is_leader && status.is_ready && status.connected_replica_count === 3,
    );
    if (index >= 0) return index;
    await sleep(200);
  }
  throw new Error("no publisher became the leader within 30 s");
}

await runCheck(async () => {
  const rootDirectory = createTemporaryDirectory();
  const cluster = new Cluster(join(rootDirectory, "cluster"));
  const tablePath = join(rootDirectory, "table.jsonl");
  writeFileSync(tablePath, RECORDS.map((record) => `${JSON.stringify(record)}\n`).join(""));
  addCleanupAction(() => runCommand(["cluster", "down", "--dir", cluster.directory]));
  const upParameters = [
    "cluster",
    "up",
    "--dir",
    cluster.directory,
    "--import",
    tablePath,
    "--base-port",
    String(BASE_PORT),
    "--detach",
  ];
  runCheckedCommand(upParameters, { executable: process.env.TPIR_0_2_0 });

  const stopNode = async (name, signal) => {
    const processId = Number(readFileSync(join(cluster.directory, name, "pid"), "utf8"));
    process.kill(processId, signal);
    for (let attempt = 0; attempt < 300 && existsSync(`/proc/${processId}/exe`); attempt++) await sleep(100);
  };
  const restartPublisher = async (index, executable, signal) => {
    const directory = join(cluster.directory, `publisher-${index}`);
    await stopNode(`publisher-${index}`, signal);
    if (signal === "SIGKILL") await sleep(3000);
    const log = openSync(join(directory, "node.log"), "a");
    const child = spawn(executable, ["publisher", "--config", join(directory, "config.toml")], {
      stdio: ["ignore", log, log],
    });
    addCleanupAction(() => child.kill("SIGKILL"));
    writeFileSync(join(directory, "pid"), `${child.pid}\n`);
    await sleep(1000);
    return waitForLeader();
  };

  await restartPublisher(1, process.env.TPIR, "SIGTERM");
  let leaderIndex = await restartPublisher(0, process.env.TPIR, "SIGTERM");
  // The leadership goes to either follower. This selects the runs in which it goes to an upgraded one.
  if (leaderIndex === OLD_INDEX) leaderIndex = await restartPublisher(OLD_INDEX, process.env.TPIR_0_2_0, "SIGTERM");
  await sleep(15_000);
  console.log(
    `after the new leader's automatic relayout: ${cluster
      .searchTitles("a1c")
      .hits.map(({ title }) => title)
      .join("; ")}`,
  );

  await stopNode("mirror-7", "SIGKILL");
  for (let attempt = 0; attempt < 12 && !IS_CONTROL && leaderIndex !== OLD_INDEX; attempt++) {
    leaderIndex = await restartPublisher(leaderIndex, process.env.TPIR, "SIGKILL");
  }
  if (!IS_CONTROL && leaderIndex !== OLD_INDEX) throw new Error("the publisher of 0.2.0 was never elected");
  const runOldEditor = (parameters) =>
    runCheckedCommand([...parameters, "--config", cluster.editorConfig], { executable: process.env.TPIR_0_2_0 });
  const valuePath = join(rootDirectory, "value");
  writeFileSync(valuePath, "A corrected guide.");
  runOldEditor(["delete", "withdrawn"]);
  runOldEditor(["put", "renamed", "--title", "HbA1c target 48 mmol", "--file", valuePath]);
  await restartPublisher(OLD_INDEX, process.env.TPIR, "SIGTERM");
  await sleep(65_000);

  const lookupStatus = runCommand(["get", "withdrawn", "--config", cluster.clientConfig]).status;
  const titles = ["a1c", "hba1c"].flatMap((term) => cluster.searchTitles(term).hits.map(({ title }) => title));
  const staleTitles = titles.filter((title) => title === RECORDS[0].title || title === RECORDS[1].title);
  const summary = `65 s after the edits, with every publisher upgraded: get of the deleted key exits with ${lookupStatus}, and the search lists [${titles.join("; ")}]`;
  return { hasBug: staleTitles.length > 0 || !titles.includes("HbA1c target 48 mmol"), summary };
});
