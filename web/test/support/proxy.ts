// A proxy in front of one operator, which records what the browser sends and can lie.

import { randomFillSync } from "node:crypto";
import { once } from "node:events";
import { createServer, type IncomingHttpHeaders, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { Readable } from "node:stream";
import { arrayBuffer } from "node:stream/consumers";
import { pipeline } from "node:stream/promises";

export type Behavior = "honest" | "flipped bit" | "random bytes" | "endless reply" | "redirect";

export interface RecordedRequest {
  method: string;
  path: string;
  headers: IncomingHttpHeaders;
  body: Buffer;
}

export function isQuery(request: RecordedRequest): boolean {
  return request.path.endsWith("/query");
}

export class OperatorProxy {
  behavior: Behavior = "honest";
  requests: RecordedRequest[] = [];
  /** Resolves to the number of bytes generated for the latest endless reply, once the client abandons it. */
  endlessReplyBytes: Promise<number> | undefined;
  url = "";
  readonly #server = createServer((request, response) => {
    this.#handleRequest(request, response).catch(() => response.destroy());
  });

  private constructor(readonly upstreamUrl: string) {}

  static async start(upstreamUrl: string): Promise<OperatorProxy> {
    const proxy = new OperatorProxy(upstreamUrl);
    await once(proxy.#server.listen(0, "127.0.0.1"), "listening");
    proxy.url = `http://127.0.0.1:${(proxy.#server.address() as AddressInfo).port}`;
    return proxy;
  }

  stop(): void {
    this.#server.close().closeAllConnections();
  }

  async #handleRequest(message: IncomingMessage, response: ServerResponse): Promise<void> {
    const body = Buffer.from(await arrayBuffer(message));
    const request = { method: message.method ?? "", path: message.url ?? "", headers: message.headers, body };
    this.requests.push(request);
    response.setHeader("access-control-allow-origin", "*").setHeader("set-cookie", "reader=1");
    const behavior = isQuery(request) ? this.behavior : "honest";
    if (behavior === "redirect") {
      response.writeHead(307, { location: "/redirected" }).end();
    } else if (behavior === "endless reply") {
      this.endlessReplyBytes = sendEndlessReply(response);
    } else {
      const upstream = await fetch(this.upstreamUrl + request.path, { method: "POST", body });
      const reply = Buffer.from(await upstream.arrayBuffer());
      // The answer is the last field of a query's reply.
      if (behavior === "flipped bit") reply.writeUInt8(reply.readUInt8(reply.length - 1) ^ 1, reply.length - 1);
      if (behavior === "random bytes") randomFillSync(reply.subarray(-64));
      response.writeHead(upstream.status).end(reply);
    }
  }
}

async function sendEndlessReply(response: ServerResponse): Promise<number> {
  let byteCount = 0;
  const source = new Readable({
    read(size) {
      byteCount += size;
      this.push(Buffer.alloc(size));
    },
  });
  await pipeline(source, response).catch(() => {});
  return byteCount;
}
