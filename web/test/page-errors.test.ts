// The reader's messages for refusals.

import assert from "node:assert/strict";
import { test } from "node:test";
import { RefusalError } from "../src/types.js";

// The page reads the owner's translations from its document, and the languages from the browser.
Object.defineProperties(globalThis, {
  document: { value: { getElementById: () => ({ content: "{}" }) } },
  navigator: { value: { languages: ["en"] } },
});
const { describeError } = await import("../page/errors.js");

test("an overloaded refusal says that the service is busy, with its delay rounded up to seconds", () => {
  assert.deepEqual(
    [undefined, 0, 300, 4200].map((retryAfterMs) =>
      describeError(new RefusalError("overloaded", "shed", retryAfterMs)),
    ),
    ["a moment", "a moment", "1 second", "5 seconds"].map((delay) => `The service is busy. Try again in ${delay}.`),
  );
});

test("an unavailable refusal blames the connection only if the browser is offline", () => {
  const messages = [false, true].map((onLine) => {
    Object.assign(navigator, { onLine });
    return describeError(new RefusalError("unavailable", "reset", 2500));
  });
  assert.deepEqual(messages, [
    "You are offline. Check your connection and try again.",
    "The service is busy or cannot be reached. Try again in 3 seconds.",
  ]);
});
