// Carries results from the decoder worker straight to the application's thread, before their deadline.
//
// Copying a result takes a time that depends on the key. The network worker therefore never holds one: at the deadline
// it only names the result that the application may see.

import { createRefusalError } from "./rpc.js";
import type { LookupResult, SearchResults } from "./types.js";
import type { OperationEnd } from "./workers/network-service.js";
import { startBackgroundTimer } from "./workers/timers.js";

/** A late result can be returned for this long after its refusal. */
export const LATE_RESULT_LIFETIME_MS = 30_000;

/** An operation has a further job whenever the floor overtakes its result. */
export interface ResultId {
  operationId: number;
  jobId: number;
}

type Result = LookupResult | SearchResults;

export function sendResult(port: MessagePort, id: ResultId, result: Result): void {
  port.postMessage({ ...id, result }, "value" in result ? [result.value.buffer] : []);
}

interface PendingOperation {
  /** The latest that the decoder has sent. */
  delivery?: { jobId: number; result: Result };
}

export class ResultReceiver {
  readonly #operations = new Map<number, PendingOperation>();
  /** The operations that the network worker has ended, in the order that its floor has given them. */
  readonly #returnQueue = new Set<{ operation: PendingOperation; jobId: number; resolve(result: Result): void }>();

  constructor(port: MessagePort) {
    port.onmessage = ({ data }: MessageEvent<ResultId & { result: Result }>) => {
      const operation = this.#operations.get(data.operationId);
      if (operation) operation.delivery = data;
      this.#returnResults();
    };
  }

  /** Returns the result of the job that `start` names. If that job is late, the refusal's continuation calls `waitForLateJob`. */
  async receiveResult<T extends Result>(
    operationId: number,
    start: () => Promise<OperationEnd>,
    waitForLateJob: () => Promise<number>,
  ): Promise<T> {
    const operation: PendingOperation = {};
    const removeOperation = (): boolean => this.#operations.delete(operationId);
    const waitForDelivery = (jobId: number): Promise<T> =>
      new Promise<T>((resolve) => {
        this.#returnQueue.add({ operation, jobId, resolve: (result) => resolve(result as T) });
        this.#returnResults();
      });
    this.#operations.set(operationId, operation);
    const end = await start().catch((error: unknown) => {
      removeOperation();
      throw error;
    });
    if (typeof end === "number") return waitForDelivery(end).finally(removeOperation);
    const timer = startBackgroundTimer(removeOperation, LATE_RESULT_LIFETIME_MS);
    let isUsed = false;
    const waitForResult = async (): Promise<T> => {
      if (isUsed || !this.#operations.has(operationId)) throw createRefusalError(end);
      isUsed = true;
      clearTimeout(timer);
      return waitForLateJob().then(waitForDelivery).finally(removeOperation);
    };
    throw Object.assign(createRefusalError(end), { waitForResult });
  }

  /** Each queued result has been sent, but two ports have no common order. */
  #returnResults(): void {
    for (const entry of this.#returnQueue) {
      const { delivery } = entry.operation;
      if (delivery?.jobId !== entry.jobId) return;
      this.#returnQueue.delete(entry);
      entry.resolve(delivery.result);
    }
  }
}
