// What the client needs from a platform's network.

import { clampTimeout } from "./timers.js";

export interface OperatorRequest {
  /** 1 to 7. */
  operator: number;
  endpoint: string;
  path: string;
  body: Uint8Array<ArrayBuffer>;
}

/** How to authenticate servers, according to the newest root document that the client knows. */
export interface Trust {
  getCaCertificatePem(operator: number): string | undefined;
  /** `publicKey` is a DER-encoded `SubjectPublicKeyInfo`. */
  isKeyRevoked(publicKey: Uint8Array): boolean;
}

export interface Transport {
  /** Whether `endpoint` comes from an operator's `browser_urls` instead of its `endpoints`. */
  readonly usesBrowserUrls: boolean;

  /** Posts `request` and yields the chunks of a reply with status 200. Throws on any other outcome. */
  postRequest(request: OperatorRequest, signal: AbortSignal, trust: Trust): AsyncIterable<Uint8Array>;

  close?(): void;
}

export interface RequestLimits {
  maxReplyBytes: number;
  /** The longest time without a byte of the reply. */
  idleTimeoutMs: number;
  timeoutMs: number;
}

/** Returns the body of the reply, or `undefined` if the request fails or exceeds one of its limits. */
export async function sendRequest(
  transport: Transport,
  trust: Trust,
  request: OperatorRequest & RequestLimits,
  handleChunk: (byteCount: number) => void,
): Promise<Uint8Array | undefined> {
  const controller = new AbortController();
  const deadlineMs = performance.now() + request.timeoutMs;
  const startTimer = (): ReturnType<typeof setTimeout> =>
    setTimeout(() => controller.abort(), clampTimeout(Math.min(request.idleTimeoutMs, deadlineMs - performance.now())));
  let timer = startTimer();
  try {
    const body = new Uint8Array(request.maxReplyBytes);
    let length = 0;
    for await (const chunk of transport.postRequest(request, controller.signal, trust)) {
      if (chunk.length === 0) continue;
      // Throws a RangeError once the reply exceeds maxReplyBytes.
      body.set(chunk, length);
      length += chunk.length;
      clearTimeout(timer);
      timer = startTimer();
      handleChunk(chunk.length);
    }
    return body.subarray(0, length);
  } catch {
    controller.abort();
    return undefined;
  } finally {
    clearTimeout(timer);
  }
}
