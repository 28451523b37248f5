// A slow network link in user space. A browser's own throttling omits handshakes and TCP's congestion control.

import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Server, type Socket } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

const SEGMENT_BYTES = 1448;
/** IPv4 and TCP with timestamps. */
const HEADER_BYTES = 52;
const INITIAL_WINDOW_BYTES = 10 * SEGMENT_BYTES;
/** CUBIC's reduction of the window after a loss. */
const LOSS_WINDOW_FACTOR = 0.7;
/** Linux's retransmission timeout exceeds the round trip by at least this. A longer idle time restarts slow start. */
const MIN_TIMEOUT_MARGIN_MS = 200;

export interface LinkProfile {
  downMegabitsPerSecond: number;
  upMegabitsPerSecond: number;
  roundTripMs: number;
  /** The probability that a segment with data is lost. */
  lossRate: number;
}

/** One direction of the link: a queue of unlimited length that all connections share. */
class Direction {
  payloadByteCount = 0;
  #idleAtMs = 0;
  readonly #inTransit: { arrivalMs: number; deliver: () => void }[] = [];

  constructor(
    readonly profile: LinkProfile,
    readonly megabitsPerSecond: number,
  ) {}

  transmit(byteCount: number, deliver: () => void): void {
    const transmissionMs = (8 * (byteCount + HEADER_BYTES)) / (1000 * this.megabitsPerSecond);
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

/** One direction of a TCP connection, with slow start, its restart after idle time, and the recovery of lost segments. */
class Stream {
  #unsent = Buffer.alloc(0);
  /** The segments that the receiver has not yet read, in order. */
  readonly #unread: { bytes: Buffer; hasArrived: boolean }[] = [];
  #inFlightBytes = 0;
  #windowBytes = INITIAL_WINDOW_BYTES;
  #slowStartLimitBytes = Infinity;
  #activeAtMs = 0;

  constructor(
    source: Socket,
    readonly target: Socket,
    readonly direction: Direction,
  ) {
    source.on("data", (chunk: Buffer) => {
      const idleMs = this.#inFlightBytes === 0 ? performance.now() - this.#activeAtMs : 0;
      const timeoutCount = Math.floor(idleMs / (direction.profile.roundTripMs + MIN_TIMEOUT_MARGIN_MS));
      const minWindowBytes = Math.min(this.#windowBytes, INITIAL_WINDOW_BYTES);
      this.#windowBytes = Math.max(minWindowBytes, this.#windowBytes / 2 ** timeoutCount);
      this.#unsent = Buffer.concat([this.#unsent, chunk]);
      this.#sendSegments();
    });
    source.on("close", () => target.destroy());
  }

  #sendSegments(): void {
    while (this.#unsent.length > 0 && this.#inFlightBytes < this.#windowBytes && !this.target.destroyed) {
      const segment = { bytes: this.#unsent.subarray(0, SEGMENT_BYTES), hasArrived: false };
      this.#unsent = this.#unsent.subarray(segment.bytes.length);
      this.#inFlightBytes += segment.bytes.length;
      this.#unread.push(segment);
      this.#transmitSegment(segment);
    }
  }

  #transmitSegment(segment: { bytes: Buffer; hasArrived: boolean }): void {
    const { lossRate, roundTripMs } = this.direction.profile;
    this.direction.transmit(segment.bytes.length, () => {
      if (Math.random() < lossRate) {
        // A later segment's acknowledgment reveals the loss. Without one, a probe does so after two round trips.
        const detectionMs = this.#unread.at(-1) === segment ? 1.5 * roundTripMs : 0.75 * roundTripMs;
        setTimeout(() => this.#retransmitSegment(segment), detectionMs);
        return;
      }
      segment.hasArrived = true;
      while (this.#unread[0]?.hasArrived) this.target.write(this.#unread.shift()?.bytes ?? "");
      setTimeout(() => this.#handleAcknowledgment(segment.bytes.length), roundTripMs / 2);
    });
  }

  #retransmitSegment(segment: { bytes: Buffer; hasArrived: boolean }): void {
    const usedWindowBytes = Math.min(this.#windowBytes, Math.max(this.#inFlightBytes, INITIAL_WINDOW_BYTES));
    this.#windowBytes = this.#slowStartLimitBytes = Math.max(2 * SEGMENT_BYTES, usedWindowBytes * LOSS_WINDOW_FACTOR);
    this.#transmitSegment(segment);
  }

  #handleAcknowledgment(byteCount: number): void {
    const isSlowStart = this.#windowBytes < this.#slowStartLimitBytes;
    this.#windowBytes += isSlowStart ? byteCount : (byteCount * SEGMENT_BYTES) / this.#windowBytes;
    this.#inFlightBytes -= byteCount;
    this.#activeAtMs = performance.now();
    this.#sendSegments();
  }
}

export class EmulatedLink {
  /** The `Date.now()` of the first connection since `disconnect`. */
  firstConnectionTime: number | undefined;
  connectionCount = 0;
  readonly #uplink: Direction;
  readonly #downlink: Direction;
  readonly #servers: Server[] = [];
  readonly #sockets: Socket[] = [];

  constructor(readonly profile: LinkProfile) {
    this.#uplink = new Direction(profile, profile.upMegabitsPerSecond);
    this.#downlink = new Direction(profile, profile.downMegabitsPerSecond);
  }

  /** Returns a loopback URL that reaches `targetUrl` over this link. */
  async addRoute(targetUrl: string): Promise<string> {
    const url = new URL(targetUrl);
    const address = { host: url.hostname, port: Number(url.port), noDelay: true };
    const server = createServer({ noDelay: true }, (client) => {
      this.firstConnectionTime ??= Date.now();
      this.connectionCount++;
      const upstream = connect(address);
      for (const socket of [client, upstream]) this.#sockets.push(socket.on("error", () => {}));
      new Stream(upstream, client, this.#downlink);
      // The TCP handshake.
      this.#uplink.transmit(0, () => this.#downlink.transmit(0, () => new Stream(client, upstream, this.#uplink)));
    });
    this.#servers.push(server);
    await once(server.listen(0, "127.0.0.1"), "listening");
    return `${url.protocol}//127.0.0.1:${(server.address() as AddressInfo).port}`;
  }

  /** Counts since `disconnect`, with TLS but without TCP and IP headers. */
  countBytes(): { up: number; down: number } {
    return { up: this.#uplink.payloadByteCount, down: this.#downlink.payloadByteCount };
  }

  async waitUntilIdle(): Promise<void> {
    do await sleep(2 * this.profile.roundTripMs);
    while (!this.#uplink.isIdle() || !this.#downlink.isIdle());
  }

  /** Closes every connection, and resets the counters. */
  async disconnect(): Promise<void> {
    for (const socket of this.#sockets.splice(0)) socket.destroy();
    await this.waitUntilIdle();
    this.#uplink.payloadByteCount = this.#downlink.payloadByteCount = this.connectionCount = 0;
    this.firstConnectionTime = undefined;
  }

  close(): void {
    for (const server of this.#servers) server.close();
  }
}
