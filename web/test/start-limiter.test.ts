import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { MAX_START_DURATION_MS, MAX_STARTING_COUNT, StartLimiter } from "../src/workers/start-limiter.js";

test("a burst starts one further operation for each start that ends or times out", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const [limiter, endFunctions] = [new StartLimiter(), [] as (() => void)[]];
  const countStarts = async () => {
    for (let turn = 0; turn < 2 * MAX_STARTING_COUNT; turn++) await setImmediate();
    return endFunctions.length;
  };
  for (let index = 0; index < 3 * MAX_STARTING_COUNT; index++) {
    void limiter.beginStart(Infinity).then((endStart) => endFunctions.push(endStart));
  }
  assert.equal(await countStarts(), MAX_STARTING_COUNT);
  endFunctions[0]?.();
  endFunctions[0]?.();
  assert.equal(await countStarts(), MAX_STARTING_COUNT + 1);
  context.mock.timers.tick(MAX_START_DURATION_MS);
  assert.equal(await countStarts(), 2 * MAX_STARTING_COUNT + 1);
});
