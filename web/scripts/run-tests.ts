// Runs the test files that the arguments name, and ends with the names and errors of all failures.

import { runTestFile } from "../test/support/file-runner.js";

const CONCURRENT_FILE_COUNT = 3;
/** The longest file takes about 3 minutes on an idle host. */
const FILE_TIMEOUT_MS = 15 * 60_000;

const files = process.argv.slice(2);
const pendingFiles = [...files];
const failures: string[] = [];
const controller = new AbortController();
for (const signalName of ["SIGINT", "SIGTERM", "SIGHUP"]) process.on(signalName, () => controller.abort());

async function runPendingFiles(): Promise<void> {
  for (let file = pendingFiles.shift(); file && !controller.signal.aborted; file = pendingFiles.shift()) {
    const failure = await runTestFile(file, { timeoutMs: FILE_TIMEOUT_MS, signal: controller.signal });
    if (failure) failures.push(failure);
  }
}

await Promise.all(Array.from({ length: CONCURRENT_FILE_COUNT }, runPendingFiles));
process.stdout.write(`${failures.length} of ${files.length} test files failed\n${failures.join("")}`);
process.exitCode = failures.length > 0 || controller.signal.aborted ? 1 : 0;
