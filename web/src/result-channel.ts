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

export class ResultReceiver {
  readonly #operations = new Map<number, { jobId?: number; result?: Result; notify?: () => void }>();

  constructor(port: MessagePort) {
    port.onmessage = ({ data: { operationId, jobId, result } }: MessageEvent<ResultId & { result: Result }>) => {
      const operation = this.#operations.get(operationId);
      if (operation) Object.assign(operation, { jobId, result }).notify?.();
    };
  }

  /** Returns the result of the job whose id `start` resolves to. */
  async receiveResult<T extends Result>(operationId: number, start: () => Promise<number>): Promise<T> {
    const operation: { jobId?: number; result?: T; notify?: () => void } = {};
    this.#operations.set(operationId, operation);
    try {
      const jobId = await start();
      // The result has been sent, but two ports have no common order.
      while (operation.jobId !== jobId) await new Promise<void>((resolve) => (operation.notify = resolve));
      return operation.result as T;
    } finally {
      this.#operations.delete(operationId);
    }
  }
}
