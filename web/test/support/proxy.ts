// A proxy in front of one operator, which records what the browser sends and can lie.

import { randomFillSync } from "node:crypto";
import type { IncomingHttpHeaders, IncomingMessage, ServerResponse } from "node:http";
import { Readable } from "node:stream";
import { arrayBuffer } from "node:stream/consumers";
import { pipeline } from "node:stream/promises";
import { setTimeout as sleep } from "node:timers/promises";
import { type Certificate, startServer, type TestServer } from "./server.js";

export type Behavior = "honest" | "flipped bit" | "random bytes" | "endless reply" | "redirect" | "slow reply" | "down";

/** A slow reply takes longer than the client's idle timeout of 10 s. */
const SLOW_REPLY_CHUNK_COUNT = 24;
const SLOW_REPLY_INTERVAL_MS = 500;

export interface RecordedRequest {
  method: string;
  path: string;
  headers: IncomingHttpHeaders;
  body: Buffer;
}

export function isQuery(request: RecordedRequest): boolean {
  return request.path.endsWith("/query");
}

export function isRecordsMetadataRequest(request: RecordedRequest): boolean {
  // The matrix follows the wire format.
  return request.path.endsWith("/metadata") && request.body[1] === 0;
}

/** The fields of a query other than its priority and the content of its share. */
export interface QueryHeader {
  manifestHash: string;
  matrix: "records" | "index";
  kind: "quorum" | "resend" | "full";
  shareBytes: number;
}

/** Follows `QueryRequest` in the `tpir-protocol` crate. */
function parseQueryHeader(body: Buffer): QueryHeader {
  const skipVarint = (offset: number): number => body.findIndex((byte, index) => index >= offset && byte < 0x80) + 1;
  // The wire format and the priority precede the version.
  const hashOffset = skipVarint(2);
  const [matrixIndex, kindIndex, flag] = body.subarray(hashOffset + 32);
  return {
    manifestHash: body.toString("hex", hashOffset, hashOffset + 32),
    matrix: matrixIndex ? "index" : "records",
    kind: kindIndex ? "full" : flag ? "resend" : "quorum",
    shareBytes: body.length - skipVarint(hashOffset + 35),
  };
}

export class OperatorProxy {
  behavior: Behavior = "honest";
  requests: RecordedRequest[] = [];
  droppedRequestCount = 0;
  /** The proxy forwards a request once this has settled. */
  interceptRequest: ((request: RecordedRequest) => Promise<unknown> | undefined) | undefined;
  /** Resolves to the number of bytes generated for the latest endless reply, once the client abandons it. */
  endlessReplyBytes: Promise<number> | undefined;
  server!: TestServer;

  private constructor(readonly upstreamUrl: string) {}

  static async start(upstreamUrl: string, certificate?: Certificate): Promise<OperatorProxy> {
    const proxy = new OperatorProxy(upstreamUrl);
    proxy.server = await startServer((request, response) => proxy.#handleRequest(request, response), certificate);
    return proxy;
  }

  /** Omits resends, which repeat a mask whenever a reply is late. */
  listQueries(): QueryHeader[] {
    const headers = this.requests.filter(isQuery).map((request) => parseQueryHeader(request.body));
    return headers.filter((header) => header.kind !== "resend");
  }

  async #handleRequest(message: IncomingMessage, response: ServerResponse): Promise<void> {
    if (this.behavior === "down") {
      this.droppedRequestCount++;
      return void response.destroy();
    }
    const body = Buffer.from(await arrayBuffer(message));
    const request = { method: message.method ?? "", path: message.url ?? "", headers: message.headers, body };
    this.requests.push(request);
    await this.interceptRequest?.(request);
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
      response.writeHead(upstream.status, { "content-type": "application/octet-stream" });
      if (behavior === "slow reply") await sendSlowReply(response, reply);
      else response.end(reply);
    }
  }
}

async function sendSlowReply(response: ServerResponse, reply: Buffer): Promise<void> {
  const chunkBytes = Math.ceil(reply.length / SLOW_REPLY_CHUNK_COUNT);
  for (let offset = 0; offset < reply.length; offset += chunkBytes) {
    await sleep(SLOW_REPLY_INTERVAL_MS);
    response.write(reply.subarray(offset, offset + chunkBytes));
  }
  response.end();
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
