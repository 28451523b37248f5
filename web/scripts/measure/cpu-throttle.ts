// Slows a whole browser by suspending it. The throttling of Chromium's developer tools does not apply to workers.

import { once } from "node:events";
import { Worker } from "node:worker_threads";

const RUN_MS = 1;
/** It has a thread of its own, because timers are too coarse, and the link's must not wait for it. */
const THREAD_SOURCE = `const { groupId, pauseMs, stopFlag } = require("node:worker_threads").workerData;
  while (Atomics.wait(stopFlag, 0, 0, ${RUN_MS}) === "timed-out") {
    process.kill(-groupId, "SIGSTOP");
    Atomics.wait(stopFlag, 0, 0, pauseMs);
    process.kill(-groupId, "SIGCONT");
  }`;

/** Lets the process group `groupId` run for one part in `slowdown` of the time, until the returned function is called. */
export function throttleProcessGroup(groupId: number, slowdown: number): () => Promise<void> {
  if (slowdown === 1) return async () => {};
  const stopFlag = new Int32Array(new SharedArrayBuffer(4));
  const workerData = { groupId, pauseMs: RUN_MS * (slowdown - 1), stopFlag };
  const exit = once(new Worker(THREAD_SOURCE, { eval: true, execArgv: [], workerData }), "exit");
  return async () => {
    Atomics.store(stopFlag, 0, 1);
    await exit;
  };
}
