// Calls between two threads over a MessagePort. The browser entry point has no bare imports, so this is not a library.

import { type RefusalCode, RefusalError } from "./types.js";

type Handlers<T> = { [Name in keyof T]: (...parameters: never[]) => unknown };

type Message =
  | { kind: "call"; callId: number; name: string; parameters: unknown[]; isHeld: boolean }
  | { kind: "release"; callId: number }
  | Reply;

type Reply =
  | { kind: "result"; callId: number; value: unknown }
  | { kind: "error"; callId: number; text: string; refusalCode: RefusalCode | undefined };

/** Calls the methods of `Remote` on the other thread, and answers that thread's calls with `localHandlers`. */
export class RpcChannel<Remote extends Handlers<Remote>> {
  readonly #port: MessagePort;
  readonly #localHandlers: object;
  readonly #pendingCalls = new Map<number, { resolve: (value: never) => void; reject: (error: Error) => void }>();
  readonly #heldReplies = new Map<number, Promise<Reply>>();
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
    return this.#startCall(++this.#lastCallId, name, parameters, false);
  }

  /**
   * The other thread starts at once, but holds its reply until this thread asks for it after `delayMs`. An earlier
   * reply would wake this thread's event loop, and so shift its timers by a fraction of a millisecond.
   */
  callMethodWithDelay<Name extends keyof Remote & string>(
    delayMs: number,
    name: Name,
    ...parameters: Parameters<Remote[Name]>
  ): Promise<Awaited<ReturnType<Remote[Name]>>> {
    const callId = ++this.#lastCallId;
    setTimeout(() => this.#postMessage({ kind: "release", callId }), delayMs);
    return this.#startCall(callId, name, parameters, true);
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

  #startCall(callId: number, name: string, parameters: unknown[], isHeld: boolean): Promise<never> {
    return new Promise((resolve, reject) => {
      if (this.#failure) throw this.#failure;
      this.#postMessage({ kind: "call", callId, name, parameters, isHeld });
      this.#pendingCalls.set(callId, { resolve, reject });
    });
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
      const text = error instanceof Error ? error.message : String(error);
      return { kind: "error", callId, text, refusalCode: error instanceof RefusalError ? error.code : undefined };
    }
  }

  async #handleMessage(message: Message): Promise<void> {
    const { callId } = message;
    if (message.kind === "call") {
      const reply = this.#runHandler(callId, message.name, message.parameters);
      if (message.isHeld) this.#heldReplies.set(callId, reply);
      else this.#postMessage(await reply);
    } else if (message.kind === "release") {
      const reply = this.#heldReplies.get(callId);
      this.#heldReplies.delete(callId);
      if (reply) this.#postMessage(await reply);
    } else {
      const call = this.#pendingCalls.get(callId);
      this.#pendingCalls.delete(callId);
      if (message.kind === "result") call?.resolve(message.value as never);
      else if (message.refusalCode) call?.reject(new RefusalError(message.refusalCode, message.text));
      else call?.reject(new Error(message.text));
    }
  }
}
