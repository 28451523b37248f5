// The reporter of one test file. It prints one line for each top-level suite, and each failure at once with its error.
// It is JavaScript because Node.js 20 loads a reporter without the loader of `--import`.

import { appendFileSync, writeFileSync } from "node:fs";
import { relative } from "node:path";
import { inspect } from "node:util";

/** `file-runner.ts` reads these files after the process has ended. */
const { TPIR_FAILURES_FILE, TPIR_LAST_TEST_FILE } = process.env;
/** The totals with which Node.js ends each file. */
const TOTAL_PATTERN = /^(tests|suites|pass|fail|cancelled|skipped|todo|duration_ms) [\d.]+$/;

/**
 * Omits the runner's wrapper around `error`, and the stack frames of Node.js and of packages.
 * @param {Error} error
 * @returns {string}
 */
function formatError(error) {
  const cause = error.cause ?? error;
  const lines = (typeof cause === "string" ? cause : inspect(cause, { breakLength: 200 })).split("\n");
  return lines.filter((line) => !/^\s+at .*(node:|node_modules)/.test(line)).join("\n");
}

/**
 * @param {AsyncIterable<import("node:test/reporters").TestEvent>} events
 * @returns {AsyncGenerator<string>}
 */
export default async function* reportTests(events) {
  /** @type {string[]} */
  const names = [];
  for await (const { type, data } of events) {
    if (type === "test:start") names.splice(data.nesting, Infinity, data.name);
    if (type === "test:dequeue" && TPIR_LAST_TEST_FILE) writeFileSync(TPIR_LAST_TEST_FILE, data.name);
    if (type === "test:diagnostic" && !TOTAL_PATTERN.test(data.message)) yield `${data.message}\n`;
    if (type !== "test:pass" && type !== "test:fail") continue;
    const path = [relative(".", data.file ?? "."), ...names.slice(0, data.nesting), data.name].join(" > ");
    if (data.nesting === 0) {
      yield `${type === "test:pass" ? "ok" : "not ok"} ${path} (${Math.round(data.details.duration_ms / 1000)} s)\n`;
    }
    if (type === "test:pass") continue;
    /** @type {Error & { failureType?: string }} */
    const error = data.details.error;
    // These two only repeat the failure of a child or a parent.
    if (error.failureType === "subtestsFailed" || error.failureType === "cancelledByParent") continue;
    const failure = `${path}\n${formatError(error)}\n`;
    if (TPIR_FAILURES_FILE) appendFileSync(TPIR_FAILURES_FILE, `FAILED: ${failure}`);
    yield `failure in ${failure}`;
  }
}
