// Carries results from the decoder worker straight to the application's thread, before their deadline.
//
// Copying a result takes a time that depends on the key. The network worker therefore never holds one: at the deadline
// it only names the result that the application may see.

import type { LookupResult, SearchResults } from "./types.js";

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

  /** Returns the result of the job whose id `start` resolves to. */
  async receiveResult<T extends Result>(operationId: number, start: () => Promise<number>): Promise<T> {
    const operation: PendingOperation = {};
    this.#operations.set(operationId, operation);
    try {
      const jobId = await start();
      return (await new Promise<Result>((resolve) => {
        this.#returnQueue.add({ operation, jobId, resolve });
        this.#returnResults();
      })) as T;
    } finally {
      this.#operations.delete(operationId);
    }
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
