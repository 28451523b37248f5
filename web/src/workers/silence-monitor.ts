// Detects a connection whose packets are dropped, as by a NAT that has forgotten it.
//
// Silence alone may be a slow link or a paused server, on which a new connection would only lose the open requests. A
// connection therefore counts as dead only once a newer one to the same endpoint has answered a ping before it. The
// inputs are times and sizes, none of which depends on a key.

import { setTimeout as sleep } from "node:timers/promises";

/** A connection with an open request is pinged after it has received nothing for this long. */
const PING_DELAY_MS = 250;
/** A TLS socket has no event for the bytes of an incomplete record. */
const POLL_INTERVAL_MS = 50;
/** Until a reply proves a faster link, seven uploads share 100 kbit/s, as in `request.rs` of the `tpir-client` crate. */
const MAX_UPLOAD_MS_PER_BYTE = 7 / 12.5;

export interface MonitoredConnection {
  /** Includes the bytes of incomplete TLS records. */
  countReceivedBytes(): number;
  /** Resolves once the server has acknowledged the ping, or the connection has ended. */
  sendPing(): Promise<unknown>;
  /** Opens another connection, and resolves to whether it has answered a ping before `signal` aborts. */
  probeEndpoint(signal: AbortSignal): Promise<boolean>;
  destroy(): void;
}

interface OpenRequest {
  sentAtMs: number;
  bodyBytes: number;
}

export class SilenceMonitor {
  readonly #connection: MonitoredConnection;
  /** Oldest first. */
  readonly #requests = new Set<OpenRequest>();
  /** The sum over `#requests`. */
  #bodyBytes = 0;
  /** The lowest values that this connection has shown. */
  #latencyMs: number;
  #uploadMsPerByte = MAX_UPLOAD_MS_PER_BYTE;
  #isRunning = false;

  constructor(connection: MonitoredConnection, handshakeMs: number) {
    this.#connection = connection;
    this.#latencyMs = handshakeMs;
  }

  /** Returns the function to call when the request has ended. */
  trackRequest(bodyBytes: number): (hasReply: boolean) => void {
    const request = { sentAtMs: performance.now(), bodyBytes };
    this.#requests.add(request);
    this.#bodyBytes += bodyBytes;
    const queuedBytes = this.#bodyBytes;
    if (!this.#isRunning) void this.#monitorRequests();
    return (hasReply) => {
      this.#requests.delete(request);
      this.#bodyBytes -= bodyBytes;
      if (!hasReply) return;
      const latencyMs = performance.now() - request.sentAtMs;
      this.#latencyMs = Math.min(this.#latencyMs, latencyMs);
      this.#uploadMsPerByte = Math.min(this.#uploadMsPerByte, latencyMs / Math.max(1, queuedBytes));
    };
  }

  async #monitorRequests(): Promise<void> {
    this.#isRunning = true;
    while (this.#requests.size > 0) {
      const [receivedBytes, pingTimeMs] = [this.#connection.countReceivedBytes(), performance.now() + PING_DELAY_MS];
      const isSilent = (): boolean =>
        this.#requests.size > 0 && this.#connection.countReceivedBytes() === receivedBytes;
      while (isSilent() && performance.now() < pingTimeMs) await sleep(POLL_INTERVAL_MS, undefined, { ref: false });
      if (isSilent()) await this.#checkConnection(isSilent);
    }
    this.#isRunning = false;
  }

  /** Returns once the ping has been acknowledged or the connection is no longer silent, or after destroying it. */
  async #checkConnection(isSilent: () => boolean): Promise<void> {
    const controller = new AbortController();
    void this.#connection.sendPing().then(() => controller.abort());
    for (let timeoutMs = this.#computePingTimeoutMs(); isSilent(); timeoutMs *= 2) {
      await sleep(timeoutMs, undefined, { ref: false, signal: controller.signal }).catch(() => {});
      if (controller.signal.aborted || !isSilent()) return;
      if ((await this.#connection.probeEndpoint(controller.signal)) && isSilent()) return this.#connection.destroy();
    }
  }

  /** The ping waits behind the open uploads. A long transfer also gets as long as it has run, to survive packet loss. */
  #computePingTimeoutMs(): number {
    const [oldestRequest] = this.#requests;
    const ageMs = oldestRequest ? performance.now() - oldestRequest.sentAtMs : 0;
    return Math.max(PING_DELAY_MS, ageMs) + Math.max(this.#latencyMs, 2 * this.#bodyBytes * this.#uploadMsPerByte);
  }
}
