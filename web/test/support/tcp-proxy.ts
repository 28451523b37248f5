// A TCP proxy on loopback that acts as a NAT, a paused server or a slow link.

import { connect, createServer, type Server, type Socket } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

const THROTTLED_CHUNK_BYTES = 200;
const THROTTLED_CHUNK_INTERVAL_MS = 20;

interface Flow {
  isForgotten: boolean;
  isThrottled: boolean;
}

export class TcpProxy {
  /** The caller makes it listen. */
  readonly server: Server;
  readonly #flows: Flow[] = [];
  #resumption = Promise.resolve();
  resumeFlows = (): void => {};

  constructor(upstreamPort: number) {
    this.server = createServer({ noDelay: true }, (socket) => {
      const upstream = connect({ port: upstreamPort, host: "127.0.0.1", noDelay: true });
      const flow = { isForgotten: false, isThrottled: false };
      this.#flows.push(flow);
      this.#forwardBytes(socket, upstream, flow)
        .catch(() => {})
        .finally(() => upstream.destroy());
      this.#forwardBytes(upstream, socket, flow)
        .catch(() => {})
        .finally(() => flow.isForgotten || socket.destroy());
    });
  }

  /** Drops all further bytes of the existing connections. */
  forgetFlows(): void {
    for (const flow of this.#flows) flow.isForgotten = true;
  }

  /** Limits the existing connections to 10 KB/s in each direction. */
  throttleFlows(): void {
    for (const flow of this.#flows) flow.isThrottled = true;
  }

  /** Holds the bytes of existing and new connections until `resumeFlows` is called. */
  pauseFlows(): void {
    this.#resumption = new Promise((resolve) => (this.resumeFlows = resolve));
  }

  async #forwardBytes(source: Socket, destination: Socket, flow: Flow): Promise<void> {
    for await (const bytes of source.on("error", () => {})) {
      await this.#resumption;
      const chunkBytes = flow.isThrottled ? THROTTLED_CHUNK_BYTES : bytes.length;
      for (let offset = 0; offset < bytes.length && !flow.isForgotten; offset += chunkBytes) {
        destination.write(bytes.subarray(offset, offset + chunkBytes));
        if (flow.isThrottled) await sleep(THROTTLED_CHUNK_INTERVAL_MS);
      }
    }
  }
}
