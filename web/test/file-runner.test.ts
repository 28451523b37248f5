// No test file can hang the run or leave a process behind.

import assert from "node:assert/strict";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { describe, type TestContext, test } from "node:test";
import { runProgram } from "./support/cluster.js";
import { runTestFile } from "./support/file-runner.js";
import { waitUntil } from "./support/server.js";

const LONG_TIMEOUT_MS = 120_000;

/** The file first starts two processes that never end: one in its process group, and one that leaves it as a cluster does. */
async function createTestFile(context: TestContext, testBody: string) {
  const directory = await mkdtemp(join(tmpdir(), "tpir-runner-"));
  context.after(() => rm(directory, { recursive: true }));
  const [file, pidFile] = [join(directory, "sample.test.mjs"), join(directory, "pids")];
  await writeFile(
    file,
    `import { spawn } from "node:child_process";
    import { writeFileSync } from "node:fs";
    import { tmpdir } from "node:os";
    import { test } from "node:test";
    const parameters = ["--eval", "setInterval(() => {}, 1000)"];
    test("the sample", async () => {
      const member = spawn(process.execPath, parameters);
      const daemon = spawn(process.execPath, [...parameters, tmpdir() + "/cluster"], { detached: true });
      await new Promise(setImmediate);
      writeFileSync(${JSON.stringify(pidFile)}, member.pid + "," + daemon.pid);
      ${testBody}
    });`,
  );
  const readPids = () => readFile(pidFile, "utf8").catch(() => "");
  const waitForProcessesToEnd = async () => {
    const pids = await readPids();
    assert.match(pids, /^\d+,\d+$/);
    // `ps` fails if it finds none. A container may never reap a zombie.
    const listStates = () => runProgram("ps", ["-o", "stat=", "-p", pids]).catch((error) => error);
    await waitUntil(async () => !/^\s*[^Z\s]/m.test((await listStates()).stdout));
  };
  return { file, readPids, waitForProcessesToEnd };
}

describe("the runner of a test file", () => {
  for (const [name, testBody, expectedReport] of [
    ["passes", "", /^$/],
    ["fails", 'throw new Error("the sample error");', /^FAILED: .* > the sample\nError: the sample error\n/],
    ["exits", "process.exit(3);", /^FAILED: .*sample\.test\.mjs ended with code 3;/],
  ] as const) {
    test(`ends all processes of a file that ${name}`, async (context) => {
      const { file, waitForProcessesToEnd } = await createTestFile(context, testBody);
      const report = await runTestFile(file, { timeoutMs: LONG_TIMEOUT_MS, stdio: "ignore" });
      assert.match(report, expectedReport);
      assert.doesNotMatch(report, /timed out/);
      await waitForProcessesToEnd();
    });
  }

  test("ends all processes of a blocked file on request", async (context) => {
    const { file, readPids, waitForProcessesToEnd } = await createTestFile(context, "for (;;);");
    const controller = new AbortController();
    const report = runTestFile(file, { timeoutMs: LONG_TIMEOUT_MS, signal: controller.signal, stdio: "ignore" });
    await waitUntil(async () => Boolean(await readPids())).finally(() => controller.abort());
    assert.match(await report, /^FAILED: .*sample\.test\.mjs ended with SIGKILL;/);
    await waitForProcessesToEnd();
  });

  test("names a file that reaches its timeout", async (context) => {
    const { file } = await createTestFile(context, "await new Promise(() => {});");
    const report = await runTestFile(file, { timeoutMs: 1000, stdio: "ignore" });
    assert.match(report, /^FAILED: .*sample\.test\.mjs timed out after 1 s;/);
  });
});
