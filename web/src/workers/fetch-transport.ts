// The browser's transport.

import { createReply, type OperatorRequest, type RelayRequest, type Reply, type Transport } from "./transport.js";

export class FetchTransport implements Transport {
  readonly usesBrowserUrls = true;

  postRequest({ endpoint, path, body }: OperatorRequest, signal: AbortSignal): Promise<Reply> {
    return fetchReply(endpoint + path, body, "omit", signal);
  }

  fetchFromRelay({ relayUrl, path, body }: RelayRequest, signal: AbortSignal): Promise<Reply> {
    // With "omit", a browser opens a second connection to a relay that serves the page. Another relay gets no cookie.
    return fetchReply(relayUrl + path, body, "same-origin", signal);
  }
}

async function fetchReply(
  url: string,
  body: RelayRequest["body"],
  credentials: RequestCredentials,
  signal: AbortSignal,
): Promise<Reply> {
  // A request without a Content-Type or any other custom header needs no CORS preflight.
  const response = await fetch(url, {
    ...(body && { method: "POST", body, cache: "no-store" }),
    credentials,
    referrerPolicy: "no-referrer",
    // A redirect could deliver a second share to another operator.
    redirect: "error",
    signal,
  });
  return createReply(response.status, (name) => response.headers.get(name) ?? undefined, readChunks(response.body));
}

/** Safari's streams are not iterable. */
async function* readChunks(stream: ReadableStream<Uint8Array> | null): AsyncIterable<Uint8Array> {
  if (!stream) throw new Error("the reply has no body");
  const reader = stream.getReader();
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) yield chunk.value;
}
