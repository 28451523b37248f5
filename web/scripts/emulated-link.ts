// A slow network link in user space. A browser's own throttling omits handshakes and TCP slow start.

import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Server, type Socket } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

const SEGMENT_BYTES = 1448;
/** IPv4 and TCP with timestamps. */
const HEADER_BYTES = 52;
const INITIAL_WINDOW_BYTES = 10 * SEGMENT_BYTES;

export interface LinkProfile {
  megabitsPerSecond: number;
  roundTripMs: number;
}

/** One direction of the link: a queue that all connections share, and that drops nothing. */
class Direction {
  payloadByteCount = 0;
  #idleAtMs = 0;
  readonly #inTransit: { arrivalMs: number; deliver: () => void }[] = [];

  constructor(readonly profile: LinkProfile) {}

  transmit(byteCount: number, deliver: () => void): void {
    const transmissionMs = (8 * (byteCount + HEADER_BYTES)) / (1000 * this.profile.megabitsPerSecond);
    this.payloadByteCount += byteCount;
    this.#idleAtMs = Math.max(this.#idleAtMs, performance.now()) + transmissionMs;
    if (this.#inTransit.push({ arrivalMs: this.#idleAtMs + this.profile.roundTripMs / 2, deliver }) === 1) {
      this.#scheduleDelivery();
    }
  }

  isIdle(): boolean {
    return this.#inTransit.length === 0;
  }

  #scheduleDelivery(): void {
    const packet = this.#inTransit[0];
    if (!packet) return;
    const deliverPacket = (): void => {
      packet.deliver();
      this.#inTransit.shift();
      this.#scheduleDelivery();
    };
    const delayMs = packet.arrivalMs - performance.now();
    if (delayMs > 0) setTimeout(deliverPacket, delayMs);
    else setImmediate(deliverPacket);
  }
}

/** Forwards `source` to `target`, under a congestion window that grows by every acknowledged byte. */
function forwardStream(source: Socket, target: Socket, direction: Direction): void {
  let unsent = Buffer.alloc(0);
  let allowedByteCount = INITIAL_WINDOW_BYTES;
  const sendSegments = (): void => {
    while (unsent.length > 0 && allowedByteCount > 0) {
      const segment = unsent.subarray(0, SEGMENT_BYTES);
      unsent = unsent.subarray(segment.length);
      allowedByteCount -= segment.length;
      direction.transmit(segment.length, () => {
        target.write(segment);
        setTimeout(() => {
          allowedByteCount += 2 * segment.length;
          sendSegments();
        }, direction.profile.roundTripMs / 2);
      });
    }
  };
  source.on("data", (chunk: Buffer) => {
    unsent = Buffer.concat([unsent, chunk]);
    sendSegments();
  });
  source.on("close", () => target.destroy());
}

export class EmulatedLink {
  /** The `Date.now()` of the first connection since `resetCounters`. */
  firstConnectionTime: number | undefined;
  readonly #uplink: Direction;
  readonly #downlink: Direction;
  readonly #servers: Server[] = [];

  constructor(readonly profile: LinkProfile) {
    this.#uplink = new Direction(profile);
    this.#downlink = new Direction(profile);
  }

  /** Returns a loopback URL that reaches `targetUrl` over this link. */
  async addRoute(targetUrl: string): Promise<string> {
    const url = new URL(targetUrl);
    const address = { host: url.hostname, port: Number(url.port), noDelay: true };
    const server = createServer({ noDelay: true }, (client) => {
      this.firstConnectionTime ??= Date.now();
      const upstream = connect(address);
      for (const socket of [client, upstream]) socket.on("error", () => {});
      forwardStream(upstream, client, this.#downlink);
      // The TCP handshake.
      this.#uplink.transmit(0, () => this.#downlink.transmit(0, () => forwardStream(client, upstream, this.#uplink)));
    });
    this.#servers.push(server);
    await once(server.listen(0, "127.0.0.1"), "listening");
    return `${url.protocol}//127.0.0.1:${(server.address() as AddressInfo).port}`;
  }

  /** Counts both directions, with TLS but without TCP and IP headers. */
  countBytes(): number {
    return this.#uplink.payloadByteCount + this.#downlink.payloadByteCount;
  }

  async waitUntilIdle(): Promise<void> {
    do await sleep(this.profile.roundTripMs);
    while (!this.#uplink.isIdle() || !this.#downlink.isIdle());
  }

  resetCounters(): void {
    this.#uplink.payloadByteCount = this.#downlink.payloadByteCount = 0;
    this.firstConnectionTime = undefined;
  }

  close(): void {
    for (const server of this.#servers) server.close();
  }
}
