// A POST whose body starts to upload before its end is known. Browsers allow that only over HTTP/2 or later.

export class StreamedUpload {
  readonly #url: string;
  readonly #prefix: Uint8Array;
  readonly #controller = new AbortController();
  readonly #response: Promise<Response | undefined>;
  #writer!: ReadableStreamDefaultController<Uint8Array>;
  /** Whether the request has failed or has a reply. Before the end of its body, that is a refusal. */
  #hasEnded = false;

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
      .finally(() => (this.#hasEnded = true));
  }

  /** Resolves to `undefined` if this upload cannot deliver `body` to `url`. The caller then sends it whole. */
  async completeUpload(url: string, body: Uint8Array, signal: AbortSignal): Promise<Response | undefined> {
    const isMatch = url === this.#url && this.#prefix.every((byte, index) => byte === body[index]);
    if (!isMatch || this.#hasEnded || signal.aborted) return void this.cancelUpload();
    signal.addEventListener("abort", () => this.cancelUpload());
    try {
      this.#writer.enqueue(body.slice(this.#prefix.length));
      this.#writer.close();
    } catch {
      // The browser has cancelled the stream, so the request fails.
    }
    return this.#response;
  }

  cancelUpload(): void {
    this.#controller.abort();
  }
}
