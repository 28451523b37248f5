// The Node.js transport against local servers that break the rules of HTTP/2.

import assert from "node:assert/strict";
import dns from "node:dns/promises";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { createSecureServer } from "node:http2";
import { syncBuiltinESMExports } from "node:module";
import net, { type AddressInfo, type Server, type Socket } from "node:net";
import { networkInterfaces, tmpdir } from "node:os";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { before, describe, type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createServer, type TLSSocket } from "node:tls";
import { connectSocket, parseEndpoint, raceConnections } from "../src/workers/dial.js";
import { Http2Transport } from "../src/workers/http2-transport.js";
import { RejectionError } from "../src/workers/transport.js";
import { type Certificate, createCertificate, waitUntil } from "./support/server.js";
import { TcpProxy } from "./support/tcp-proxy.js";

const [DATA, HEADERS, PRIORITY, SETTINGS, GOAWAY, WINDOW_UPDATE, ALTSVC, ORIGIN] = [0, 1, 2, 4, 7, 8, 10, 12];

let certificate: Certificate;

function createFrame(type: number, flags: number, streamId: number, payload: ArrayLike<number> = []): Buffer {
  const header = Buffer.from([0, 0, 0, type, flags, 0, 0, 0, 0]);
  header.writeUIntBE(payload.length, 0, 3);
  header.writeUInt32BE(streamId, 5);
  return Buffer.concat([header, Uint8Array.from(payload)]);
}

/** Status 200 with the body `ok`, for a connection's first request. */
const REPLY = Buffer.concat([createFrame(HEADERS, 4, 1, [0x88]), createFrame(DATA, 1, 1, Buffer.from("ok"))]);

/** Returns a function that posts `body` to `server`, and the server's sockets. */
async function connectTransport(context: TestContext, server: Server, host = "127.0.0.1") {
  const [transport, sockets] = [new Http2Transport(), [] as Socket[]];
  server.on("connection", (socket) => sockets.push(socket));
  await once(server.listen(0, host), "listening");
  context.after(() => {
    transport.close();
    for (const socket of sockets) socket.destroy();
    server.close();
  });
  const endpoint = `${net.isIPv6(host) ? `[${host}]` : host}:${(server.address() as AddressInfo).port}`;
  const trust = { getCaCertificatePem: () => certificate.cert.toString(), isKeyRevoked: () => false };
  const postBody = async (body = "share", signal = new AbortController().signal): Promise<string> => {
    const request = { operator: 1, endpoint, path: "/", body: new TextEncoder().encode(body), maxReplyBytes: 16_000 };
    let reply = "";
    for await (const chunk of (await transport.postRequest(request, signal, trust)).chunks) reply += chunk;
    return reply;
  };
  return { postBody, sockets };
}

/** Calls `respond` when a connection's first request has arrived. The server never closes a connection. */
function createFrameServer(respond: (socket: TLSSocket) => void): Server {
  return createServer({ ...certificate, ALPNProtocols: ["h2"], allowHalfOpen: true }, (socket) => {
    socket.on("error", () => {}).write(createFrame(SETTINGS, 0, 0));
    socket.on("data", (bytes: Buffer) => bytes.includes("share") && respond(socket));
  });
}

/** Returns a function that posts through a proxy to a server, which replies once `waitForReplyTime` has resolved. */
async function connectThroughProxy(context: TestContext, waitForReplyTime = async (_body: string) => {}) {
  const server = createSecureServer(certificate, async (request, response) => {
    const body = await text(request).catch(() => "");
    await waitForReplyTime(body);
    response.end(body === "download" ? Buffer.alloc(16_000, "a") : "ok");
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  const proxy = new TcpProxy((server.address() as AddressInfo).port);
  return { proxy, ...(await connectTransport(context, proxy.server)) };
}

describe("the Node.js transport", () => {
  before(async () => {
    const directory = await mkdtemp(join(tmpdir(), "tpir-transport-"));
    certificate = await createCertificate(directory).finally(() => rm(directory, { recursive: true }));
  });

  test("survives an invalid frame that is followed by one of the wrong length", async (context) => {
    const invalidFrames = [createFrame(ALTSVC, 0, 1, [0, 1, 97, 98]), createFrame(WINDOW_UPDATE, 0, 0, [0, 0, 0, 0])];
    for (const invalidFrame of invalidFrames) {
      for (let type = 0; type <= 16; type++) {
        const frames = [invalidFrame, createFrame(type, 0x28, 1, Buffer.alloc(7, 9)), createFrame(PRIORITY, 0, 1, [0])];
        const server = createFrameServer((socket) => socket.end(Buffer.concat(frames)));
        await assert.rejects((await connectTransport(context, server)).postBody());
      }
    }
  });

  test("ignores a few extension frames, and disconnects after more than its requests allow", async (context) => {
    const originFrame = createFrame(ORIGIN, 0, 0, Buffer.concat([Buffer.from([3, 232]), Buffer.alloc(1000, "a")]));
    for (const frameCount of [10, 1000]) {
      const server = createFrameServer((socket) =>
        socket.write(Buffer.concat([...Array(frameCount).fill(originFrame), REPLY])),
      );
      const reply = (await connectTransport(context, server)).postBody();
      if (frameCount === 10) assert.equal(await reply, "ok");
      else await assert.rejects(reply);
    }
  });

  test("frees the socket of a server that sends GOAWAY and keeps its side open", async (context) => {
    const goaway = createFrame(GOAWAY, 0, 0, Buffer.from("7fffffff00000000", "hex"));
    const server = createFrameServer((socket) => {
      socket.write(Buffer.concat([REPLY, goaway]));
      // Only a client that has freed its socket answers these bytes with a reset.
      const timer = setInterval(() => socket.write(createFrame(ORIGIN, 0, 0)), 10);
      socket.on("close", () => clearInterval(timer));
    });
    const { postBody, sockets } = await connectTransport(context, server);
    assert.equal(await postBody(), "ok");
    await waitUntil(() => sockets.every((socket) => socket.destroyed));
    assert.equal(await postBody(), "ok");
  });

  test("fails every request whose connection is reset, without a timeout", { timeout: 60_000 }, async (context) => {
    const server = createFrameServer(() => sockets.pop()?.resetAndDestroy());
    const { postBody, sockets } = await connectTransport(context, server);
    for (let index = 0; index < 100; index++) await assert.rejects(postBody());
  });

  test("tells a reset during the handshake from an orderly close", async (context) => {
    for (const isReset of [true, false]) {
      const server = net.createServer((socket) =>
        socket.on("error", () => {}).once("data", () => (isReset ? socket.resetAndDestroy() : socket.end())),
      );
      const reply = (await connectTransport(context, server)).postBody();
      await assert.rejects(reply, (error) => error instanceof RejectionError === isReset);
    }
  });

  test("reaches an IPv4 or IPv6 address under one authority", async (context) => {
    const addresses = Object.values(networkInterfaces()).flatMap((entries) => entries ?? []);
    const hasIpv6 = addresses.some(({ address }) => address === "::1");
    for (const host of hasIpv6 ? ["::1", "127.0.0.1"] : ["127.0.0.1"]) {
      const server = createSecureServer(certificate, (request, response) => response.end(request.authority));
      assert.match(await (await connectTransport(context, server, host)).postBody(), /^tpir\.invalid(:443)?$/);
    }
    assert.deepEqual(parseEndpoint("[fe80::1%eth0]:7702"), { host: "fe80::1%eth0", port: 7702 });
    assert.deepEqual(parseEndpoint("scan.example:443"), { host: "scan.example", port: 443 });
  });

  // No request of these tests has a timeout.
  for (const moment of ["between requests", "during a request"]) {
    test(`replaces a connection that a NAT forgets ${moment}`, { timeout: 60_000 }, async (context) => {
      const { proxy, postBody, sockets } = await connectThroughProxy(context, async (body) => {
        if (body === "lost") proxy.forgetFlows();
      });
      assert.equal(await postBody(), "ok");
      if (moment === "between requests") proxy.forgetFlows();
      await assert.rejects(postBody("lost"));
      assert.equal(await postBody(), "ok");
      assert.equal(sockets.length, 2);
    });
  }

  test("replaces a forgotten connection after an outage that resets new ones", { timeout: 60_000 }, async (context) => {
    const { proxy, postBody, sockets } = await connectThroughProxy(context);
    await postBody();
    proxy.forgetFlows();
    proxy.server.once("connection", (socket) => socket.resetAndDestroy());
    await assert.rejects(postBody());
    assert.equal(await postBody(), "ok");
    assert.equal(sockets.length, 3);
  });

  test("keeps its connection while a reply is withheld or the server is paused", async (context) => {
    const { proxy, postBody, sockets } = await connectThroughProxy(context, async (body) => {
      if (body === "withheld") await sleep(1500);
    });
    assert.equal(await postBody("withheld"), "ok");
    proxy.pauseFlows();
    const connectionCount = sockets.length;
    const reply = postBody();
    await waitUntil(() => sockets.length > connectionCount);
    proxy.resumeFlows();
    assert.equal(await reply, "ok");
    await waitUntil(() => sockets.slice(1).every((socket) => socket.destroyed));
    assert.ok(!sockets[0]?.destroyed);
  });

  test("keeps its connection during a slow upload or download, although new ones are fast", async (context) => {
    const { proxy, postBody } = await connectThroughProxy(context);
    await postBody("");
    proxy.throttleFlows();
    assert.equal((await postBody("download")).length, 16_000);
    assert.equal(await postBody("a".repeat(16_000)), "ok");
  });

  test("keeps a slow connection attempt while it tries the next address", async (context) => {
    const sockets = { slow: new net.Socket(), unreachable: new net.Socket() };
    context.mock.method(net, "connect", ({ host }: { host: keyof typeof sockets }) => {
      if (host === "unreachable") {
        setImmediate(() => sockets.unreachable.destroy(new Error("ENETUNREACH")));
        setTimeout(() => sockets.slow.emit("connect"), 50);
      }
      return sockets[host];
    });
    syncBuiltinESMExports();
    context.after(() => {
      context.mock.restoreAll();
      syncBuiltinESMExports();
    });
    assert.equal(await raceConnections(["slow", "unreachable"], 1, new AbortController().signal), sockets.slow);
    assert.ok(!sockets.slow.destroyed);
  });

  test("resolves a name while the system's resolver waits for dead ones, and leaves it a thread", async (context) => {
    const server = net.createServer((socket) => socket.destroy());
    await once(server.listen(0, "127.0.0.1"), "listening");
    const controller = new AbortController();
    const timeout = once(controller.signal, "abort").then(() => assert.fail("the name servers do not reply"));
    const lookup = context.mock.method(dns, "lookup", () => timeout);
    const resolveName = async (host: string) => (host === "live.invalid" ? ["127.0.0.1"] : timeout);
    context.mock.method(dns.Resolver.prototype, "resolve4", resolveName);
    context.mock.method(dns.Resolver.prototype, "resolve6", async () => []);
    syncBuiltinESMExports();
    context.after(() => {
      controller.abort();
      server.close();
      context.mock.restoreAll();
      syncBuiltinESMExports();
    });
    const { port } = server.address() as AddressInfo;
    for (const host of ["first.invalid", "second.invalid"])
      connectSocket(host, port, controller.signal).catch(() => {});
    (await connectSocket("live.invalid", port, controller.signal)).destroy();
    assert.equal(lookup.mock.callCount(), 1);
  });

  test("never sends a request that is cancelled during the handshake or behind the stream limit", async (context) => {
    const bodies: string[] = [];
    let releaseReply: (() => void) | undefined;
    const server = createSecureServer(
      { ...certificate, settings: { maxConcurrentStreams: 1 } },
      (request, response) => {
        request.on("data", (body) => bodies.push(String(body)));
        request.on("end", () => {
          if (bodies.at(-1) === "held") releaseReply = () => response.end("ok");
          else response.end("ok");
        });
      },
    );
    const { postBody } = await connectTransport(context, server);
    const cancelRequest = async (): Promise<void> => {
      const controller = new AbortController();
      const reply = postBody("cancelled", controller.signal);
      await new Promise(process.nextTick);
      if (bodies.length > 0) await new Promise((resolve) => setTimeout(resolve, 50));
      controller.abort();
      await assert.rejects(reply);
    };
    await cancelRequest();
    await postBody("first");
    const heldReply = postBody("held");
    await waitUntil(() => releaseReply !== undefined);
    await cancelRequest();
    releaseReply?.();
    assert.equal(await heldReply, "ok");
    await postBody("last");
    assert.deepEqual(bodies, ["first", "held", "last"]);
  });
});
