// A POST whose body starts to upload before its end is known. Browsers allow that only over HTTP/2 or later.

export class StreamedUpload {
  readonly #url: string;
  readonly #prefix: Uint8Array;
  readonly #controller = new AbortController();
  readonly #response: Promise<Response | undefined>;
  #writer!: ReadableStreamDefaultController<Uint8Array>;
  /** When the request failed or got its reply. Before the end of its body, that is a refusal. */
  #endedAtMs: number | undefined;

  /** A browser without request streams would send the text "[object ReadableStream]". */
  static isSupported(): boolean {
    try {
      const options = { method: "POST", body: new ReadableStream(), duplex: "half" };
      return (
        !new Request("https://unused.invalid", options).headers.has("content-type") && "duplex" in Request.prototype
      );
    } catch {
      return false;
    }
  }

  constructor(url: string, prefix: Uint8Array, options: RequestInit) {
    [this.#url, this.#prefix] = [url, prefix];
    const body = new ReadableStream<Uint8Array>({
      start: (writer) => {
        this.#writer = writer;
      },
    });
    this.#writer.enqueue(prefix.slice());
    const streamOptions = { ...options, body, duplex: "half", signal: this.#controller.signal };
    this.#response = fetch(url, streamOptions)
      .catch(() => undefined)
      .finally(() => (this.#endedAtMs = performance.now()));
  }

  /** Resolves to `undefined` if this upload cannot deliver `body` to `url`. The caller then sends it whole. */
  async completeUpload(url: string, body: Uint8Array, signal: AbortSignal): Promise<Response | undefined> {
    const isMatch = url === this.#url && this.#prefix.every((byte, index) => byte === body[index]);
    if (!isMatch || this.#endedAtMs !== undefined || signal.aborted) {
      const refusal = url === this.#url ? await this.#findRateLimit() : undefined;
      this.cancelUpload();
      return refusal;
    }
    signal.addEventListener("abort", () => this.cancelUpload());
    try {
      this.#writer.enqueue(body.slice(this.#prefix.length));
      this.#writer.close();
    } catch {
      // The browser has cancelled the stream, so the request fails.
    }
    return this.#response;
  }

  /** Returns a reply with status 429 that arrived before the end of the body, unless its `Retry-After` has elapsed. */
  async #findRateLimit(): Promise<Response | undefined> {
    if (this.#endedAtMs === undefined) return undefined;
    const response = await this.#response;
    const delaySeconds = Number(response?.headers.get("retry-after") ?? NaN);
    const hasElapsed = performance.now() - this.#endedAtMs > 1000 * delaySeconds;
    return response?.status === 429 && !hasElapsed ? response : undefined;
  }

  cancelUpload(): void {
    this.#controller.abort();
  }
}
