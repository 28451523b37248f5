// The browser's transport.

import { createReply, type OperatorReply, type OperatorRequest, type Transport } from "./transport.js";

export class FetchTransport implements Transport {
  readonly usesBrowserUrls = true;

  async postRequest(request: OperatorRequest, signal: AbortSignal): Promise<OperatorReply> {
    // A POST of bytes without a Content-Type or any other custom header needs no CORS preflight.
    const response = await fetch(request.endpoint + request.path, {
      method: "POST",
      body: request.body,
      credentials: "omit",
      referrerPolicy: "no-referrer",
      // A redirect could deliver a second share to another operator.
      redirect: "error",
      cache: "no-store",
      signal,
    });
    return createReply(response.status, (name) => response.headers.get(name) ?? undefined, readChunks(response.body));
  }
}

/** Safari's streams are not iterable. */
async function* readChunks(stream: ReadableStream<Uint8Array> | null): AsyncIterable<Uint8Array> {
  if (!stream) throw new Error("the reply has no body");
  const reader = stream.getReader();
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) yield chunk.value;
}
