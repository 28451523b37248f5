// Runs one test file in a process of its own, which cannot outlast its timeout or leave another process behind.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

const REPORTER_FILE = fileURLToPath(new URL("reporter.js", import.meta.url));
/** A cluster that is starting may add processes between two rounds. */
const MAX_KILL_ROUND_COUNT = 50;
const KILL_ROUND_INTERVAL_MS = 100;

export interface RunOptions {
  timeoutMs: number;
  /** Ends the file as the timeout does. */
  signal?: AbortSignal;
  stdio?: "inherit" | "ignore";
}

/** A negative `pid` names a process group. */
function killProcess(pid: number): void {
  try {
    process.kill(pid, "SIGKILL");
  } catch {
    // It has already ended.
  }
}

/** Clusters and browsers leave their parent's process group, but their arguments name files in its temporary directory. */
async function killProcessesUsingDirectory(directory: string): Promise<void> {
  for (let round = 0; round < MAX_KILL_ROUND_COUNT; round++) {
    const lines = execFileSync("ps", ["-A", "-ww", "-o", "pid=,args="], { encoding: "utf8", maxBuffer: Infinity });
    const matchingLines = lines.split("\n").filter((line) => line.includes(`${directory}/`));
    if (matchingLines.length === 0) return;
    for (const line of matchingLines) killProcess(Number.parseInt(line, 10));
    await sleep(KILL_ROUND_INTERVAL_MS);
  }
}

/** Returns the names and errors of the failures of `file`, or an empty string if it has passed. */
export async function runTestFile(file: string, { timeoutMs, signal, stdio = "inherit" }: RunOptions): Promise<string> {
  const directory = await mkdtemp(join(tmpdir(), "tpir-"));
  const [failuresFile, lastTestFile] = [join(directory, "failures"), join(directory, "last-test")];
  // A failed test may leave a server or a timer, which would keep the process running after the last test.
  const parameters = ["--import", "tsx", "--test-force-exit", `--test-reporter=${REPORTER_FILE}`, file];
  const child = spawn(process.execPath, parameters, {
    detached: true,
    stdio: ["ignore", stdio, stdio],
    env: {
      ...process.env,
      // `node --test` sets it, and it would replace the reporter.
      NODE_TEST_CONTEXT: undefined,
      TMPDIR: directory,
      TPIR_FAILURES_FILE: failuresFile,
      TPIR_LAST_TEST_FILE: lastTestFile,
    },
  });
  let hasTimedOut = false;
  const killGroup = (): void => void (child.pid && killProcess(-child.pid));
  const timer = setTimeout(() => {
    hasTimedOut = true;
    killGroup();
  }, timeoutMs);
  signal?.addEventListener("abort", killGroup);
  const [exitCode, signalName] = await once(child, "exit");
  clearTimeout(timer);
  signal?.removeEventListener("abort", killGroup);
  killGroup();
  await killProcessesUsingDirectory(directory);

  const readReport = (path: string): Promise<string> => readFile(path, "utf8").catch(() => "");
  const [failures, lastTestName] = [await readReport(failuresFile), await readReport(lastTestFile)];
  await rm(directory, { recursive: true, force: true, maxRetries: 5 });
  if (exitCode === 0 || (exitCode === 1 && failures)) return failures;
  const cause = hasTimedOut
    ? `timed out after ${timeoutMs / 1000} s`
    : `ended with ${signalName ?? `code ${exitCode}`}`;
  const failure = `${file} ${cause}; the last test to start: ${lastTestName || "none"}\n`;
  if (stdio === "inherit") process.stdout.write(`not ok ${failure}`);
  return `${failures}FAILED: ${failure}`;
}
