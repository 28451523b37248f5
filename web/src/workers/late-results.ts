// The jobs that have missed their deadline. The application can wait for one instead of sending its query again.

import { getDecodingTimeoutRefusal } from "../../wasm/tpir_wasm.js";
import { LATE_RESULT_LIFETIME_MS } from "../result-channel.js";
import { createRefusalError } from "../rpc.js";
import { startBackgroundTimer } from "./timers.js";

export class LateResults {
  /** By operation id. Each resolves to the job's id, or to `undefined` if its result may not be returned. */
  readonly #continuations = new Map<number, () => Promise<number | undefined>>();

  /** `output` resolves to the job's id. `isCurrent` returns whether the floor and the root documents still allow its result. */
  addJob(operationId: number, output: Promise<number>, isCurrent: () => Promise<boolean>): void {
    const [wallTimeMs, monotonicTimeMs] = [Date.now(), performance.now()];
    const expiry = new Promise<undefined>((resolve) => {
      startBackgroundTimer(() => resolve(void this.#continuations.delete(operationId)), LATE_RESULT_LIFETIME_MS);
    });
    this.#continuations.set(operationId, async () => {
      const jobId = await Promise.race([output, expiry]);
      if (jobId === undefined || !(await isCurrent())) return undefined;
      // Timers and the monotonic clock stop while a device sleeps.
      const ageMs = Math.max(Date.now() - wallTimeMs, performance.now() - monotonicTimeMs);
      return ageMs <= LATE_RESULT_LIFETIME_MS ? jobId : undefined;
    });
  }

  /** Succeeds at most once for each `operationId`. */
  async waitForJob(operationId: number): Promise<number> {
    const continuation = this.#continuations.get(operationId);
    this.#continuations.delete(operationId);
    const jobId = await continuation?.();
    if (jobId === undefined) throw createRefusalError(getDecodingTimeoutRefusal());
    return jobId;
  }
}
