// Calls between two threads over a MessagePort. The browser entry point has no bare imports, so this is not a library.

import type { Refusal } from "../wasm/tpir_wasm.js";
import { type RefusalCode, RefusalError } from "./types.js";

type Handlers<T> = { [Name in keyof T]: (...parameters: never[]) => unknown };

type Message = { kind: "call"; callId: number; name: string; parameters: unknown[] } | Reply;

type Reply =
  | { kind: "result"; callId: number; value: unknown }
  | { kind: "refusal"; callId: number; refusal: Refusal }
  | { kind: "error"; callId: number; text: string };

export function createRefusalError({ code, message, retryAfterMs }: Refusal): RefusalError {
  return new RefusalError(code as RefusalCode, message, retryAfterMs);
}

/** Calls the methods of `Remote` on the other thread, and answers that thread's calls with `localHandlers`. */
export class RpcChannel<Remote extends Handlers<Remote>> {
  readonly #port: MessagePort;
  readonly #localHandlers: object;
  readonly #pendingCalls = new Map<number, { resolve: (value: never) => void; reject: (error: Error) => void }>();
  #lastCallId = 0;
  #failure: Error | undefined;

  constructor(port: MessagePort, localHandlers: object = {}) {
    this.#port = port;
    this.#localHandlers = localHandlers;
    port.onmessage = (event: MessageEvent<Message>) => void this.#handleMessage(event.data);
  }

  callMethod<Name extends keyof Remote & string>(
    name: Name,
    ...parameters: Parameters<Remote[Name]>
  ): Promise<Awaited<ReturnType<Remote[Name]>>> {
    const callId = ++this.#lastCallId;
    return new Promise((resolve, reject) => {
      if (this.#failure) throw this.#failure;
      this.#postMessage({ kind: "call", callId, name, parameters });
      this.#pendingCalls.set(callId, { resolve, reject });
    });
  }

  /** Rejects all pending and future calls with `error`. */
  failCalls(error: Error): void {
    this.#failure = error;
    for (const { reject } of this.#pendingCalls.values()) reject(error);
    this.#pendingCalls.clear();
    this.#port.close();
  }

  #postMessage(message: Message): void {
    this.#port.postMessage(message);
  }

  async #runHandler(callId: number, name: string, parameters: unknown[]): Promise<Reply> {
    try {
      const value: unknown = await Reflect.apply(
        Reflect.get(this.#localHandlers, name),
        this.#localHandlers,
        parameters,
      );
      return { kind: "result", callId, value };
    } catch (error) {
      if (error instanceof RefusalError) {
        const { code, message, retryAfterMs } = error;
        return { kind: "refusal", callId, refusal: { code, message, retryAfterMs } };
      }
      return { kind: "error", callId, text: error instanceof Error ? error.message : String(error) };
    }
  }

  async #handleMessage(message: Message): Promise<void> {
    const { callId } = message;
    if (message.kind === "call") {
      this.#postMessage(await this.#runHandler(callId, message.name, message.parameters));
    } else {
      const call = this.#pendingCalls.get(callId);
      this.#pendingCalls.delete(callId);
      if (message.kind === "result") call?.resolve(message.value as never);
      else if (message.kind === "refusal") call?.reject(createRefusalError(message.refusal));
      else call?.reject(new Error(message.text));
    }
  }
}
