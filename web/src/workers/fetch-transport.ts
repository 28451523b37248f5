// The browser's transport.

import { StreamedUpload } from "./streamed-upload.js";
import { createReply, type OperatorRequest, type RelayRequest, type Reply, type Transport } from "./transport.js";

/** With "omit", a browser opens a second connection to a relay that serves the page. Another relay gets no cookie. */
const RELAY_CREDENTIALS = "same-origin";

export class FetchTransport implements Transport {
  readonly usesBrowserUrls = true;
  readonly #streamingOrigin: string | undefined;
  #upload: StreamedUpload | undefined;

  /** Only a relay at `streamingOrigin` gets streamed uploads. At another origin than the page's, they need a preflight. */
  constructor(streamingOrigin?: string) {
    this.#streamingOrigin = streamingOrigin;
  }

  async postRequest({ endpoint, path, body }: OperatorRequest, signal: AbortSignal): Promise<Reply> {
    return convertResponse(await fetch(endpoint + path, { ...createOptions(body, "omit"), signal }));
  }

  async fetchFromRelay({ relayUrl, path, body }: RelayRequest, signal: AbortSignal): Promise<Reply> {
    const upload = body && this.#upload;
    if (upload) this.#upload = undefined;
    // If the stream breaks, the relay may get the same sealed query twice, which tells it nothing.
    const response = upload && (await upload.completeUpload(relayUrl + path, body, signal));
    return convertResponse(
      response ?? (await fetch(relayUrl + path, { ...createOptions(body, RELAY_CREDENTIALS), signal })),
    );
  }

  startUpload({ relayUrl, path, body }: RelayRequest): void {
    if (!body || this.#upload || relayUrl !== this.#streamingOrigin || !StreamedUpload.isSupported()) return;
    this.#upload = new StreamedUpload(relayUrl + path, body, createOptions(body, RELAY_CREDENTIALS));
  }
}

function createOptions(body: RelayRequest["body"], credentials: RequestCredentials): RequestInit {
  // A request without a Content-Type or any other custom header needs no CORS preflight.
  return {
    ...(body && { method: "POST", body, cache: "no-store" }),
    credentials,
    referrerPolicy: "no-referrer",
    // A redirect could deliver a second share to another operator.
    redirect: "error",
  };
}

function convertResponse(response: Response): Reply {
  return createReply(response.status, (name) => response.headers.get(name) ?? undefined, readChunks(response.body));
}

/** Safari's streams are not iterable. */
async function* readChunks(stream: ReadableStream<Uint8Array> | null): AsyncIterable<Uint8Array> {
  if (!stream) throw new Error("the reply has no body");
  const reader = stream.getReader();
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) yield chunk.value;
}
