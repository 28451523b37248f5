// What the client needs from a platform's network.

import type { Exchange } from "../../wasm/tpir_wasm.js";
import { clampTimeout } from "./timers.js";

/** `ADVICE_HEADER` in the `tpir-protocol` crate. */
const ADVICE_HEADER = "tpir-advice";
const INITIAL_BUFFER_BYTES = 64 << 10;

/** The server reset the connection during its handshake, as an overloaded one does. */
export class RejectionError extends Error {}

/** The reply has status 429. */
export class RateLimitError extends Error {
  /** `retryAfter` is the value of the `Retry-After` header. A browser sees it only if the reply exposes it to CORS. */
  constructor(readonly retryAfter: string | undefined) {
    super("HTTP status 429");
  }
}

/** Returns the reply if `status` is 200, and otherwise throws. */
export function createReply(
  status: number | undefined,
  getHeader: (name: string) => string | undefined,
  chunks: AsyncIterable<Uint8Array>,
): Reply {
  if (status === 429) throw new RateLimitError(getHeader("retry-after"));
  if (status !== 200) throw new Error(`HTTP status ${status}`);
  return { advice: getHeader(ADVICE_HEADER), chunks };
}

export interface Reply {
  /** The value of {@link ADVICE_HEADER}. */
  advice: string | undefined;
  chunks: AsyncIterable<Uint8Array>;
}

export interface OperatorRequest {
  /** 1 to 7. */
  operator: number;
  endpoint: string;
  path: string;
  body: Uint8Array<ArrayBuffer>;
  maxReplyBytes: number;
}

export interface RelayRequest {
  /** One of the configuration's `relay_urls`. */
  relayUrl: string;
  path: string;
  /** Without one, the request is a GET, whose reply an HTTP cache may supply. */
  body: Uint8Array<ArrayBuffer> | undefined;
  maxReplyBytes: number;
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

  /** Posts `request` and returns a reply with status 200. Throws on any other outcome. */
  postRequest(request: OperatorRequest, signal: AbortSignal, trust: Trust): Promise<Reply>;

  /** The same for a relay. If the platform shows the duration of the connection's TCP handshake, `handleHandshake` gets it. */
  fetchFromRelay(
    request: RelayRequest,
    signal: AbortSignal,
    trust: Trust,
    handleHandshake?: (durationMs: number) => void,
  ): Promise<Reply>;

  /** May start to upload `request`, whose body will probably start that of the next POST to a relay. */
  startUpload?(request: RelayRequest): void;

  close?(): void;
}

/** Returns the body of the reply, or `undefined` if the request fails, exceeds a limit or is aborted by `controller`. */
export async function sendRequest(
  transport: Transport,
  trust: Trust,
  exchange: Exchange,
  controller: AbortController,
  handleChunk?: (byteCount: number) => void,
): Promise<Uint8Array | undefined> {
  if (!exchange.isPermitted()) return undefined;
  const request = exchange.getRequest();
  const startTimer = (): ReturnType<typeof setTimeout> =>
    setTimeout(() => controller.abort(), clampTimeout(exchange.getDeadlineMs() - performance.now()));
  let timer = startTimer();
  try {
    const { advice, chunks } = await ("relayUrl" in request
      ? transport.fetchFromRelay(request, controller.signal, trust, (durationMs) =>
          exchange.recordHandshake(durationMs),
        )
      : transport.postRequest(request, controller.signal, trust));
    handleChunk?.(0);
    if (advice !== undefined) exchange.recordAdvice(advice, performance.now());
    // The limit on a relay's download is far above its usual size, so the buffer grows as needed.
    let body = new Uint8Array(Math.min(request.maxReplyBytes, INITIAL_BUFFER_BYTES));
    let length = 0;
    for await (const chunk of chunks) {
      if (length + chunk.length > body.length) {
        const previous = body;
        body = new Uint8Array(Math.min(request.maxReplyBytes, 2 * (length + chunk.length)));
        body.set(previous);
      }
      // Throws a RangeError once the reply exceeds maxReplyBytes.
      body.set(chunk, length);
      length += chunk.length;
      exchange.recordBytes(chunk.length, performance.now());
      clearTimeout(timer);
      timer = startTimer();
      handleChunk?.(chunk.length);
    }
    return body.subarray(0, length);
  } catch (error) {
    if (error instanceof RejectionError) exchange.recordRejection(performance.now());
    if (error instanceof RateLimitError) exchange.recordRateLimit(error.retryAfter, performance.now());
    controller.abort(error);
    return undefined;
  } finally {
    clearTimeout(timer);
  }
}
