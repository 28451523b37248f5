// HTTP and HTTPS servers on loopback.

import { once } from "node:events";
import { readFile } from "node:fs/promises";
import http, { type IncomingMessage, type ServerResponse } from "node:http";
import http2 from "node:http2";
import https from "node:https";
import type { AddressInfo, Server, Socket } from "node:net";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { runProgram } from "./cluster.js";

export interface Certificate {
  key: Buffer;
  cert: Buffer;
}

export interface TestServer {
  url: string;
  countConnections(): number;
  stop(): void;
}

export async function createCertificate(directory: string): Promise<Certificate> {
  const [keyFile, certificateFile] = [join(directory, "key.pem"), join(directory, "certificate.pem")];
  await runProgram("openssl", [
    ...["req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=tpir test"],
    ...["-addext", "subjectAltName=IP:127.0.0.1,DNS:tpir.invalid", "-keyout", keyFile, "-out", certificateFile],
  ]);
  return { key: await readFile(keyFile), cert: await readFile(certificateFile) };
}

/** `usesHttp2` needs a `certificate`. `handleRequest` then gets the objects of Node.js's compatibility API. */
export async function startServer(
  handleRequest: (request: IncomingMessage, response: ServerResponse) => Promise<void>,
  certificate?: Certificate,
  usesHttp2 = false,
): Promise<TestServer> {
  const createSecureServer: (options: Certificate) => Server = usesHttp2
    ? http2.createSecureServer
    : https.createServer;
  const server: Server = certificate ? createSecureServer(certificate) : http.createServer();
  server.on("request", (request, response) => handleRequest(request, response).catch(() => response.destroy()));
  const sockets: Socket[] = [];
  server.on("connection", (socket) => sockets.push(socket));
  await once(server.listen(0, "127.0.0.1"), "listening");
  return {
    url: `${certificate ? "https" : "http"}://127.0.0.1:${(server.address() as AddressInfo).port}`,
    countConnections: () => sockets.length,
    stop: () => {
      server.close();
      for (const socket of sockets) socket.destroy();
    },
  };
}

export async function waitUntil(condition: () => boolean | Promise<boolean>): Promise<void> {
  const deadlineMs = performance.now() + 30_000;
  while (!(await condition())) {
    if (performance.now() > deadlineMs) throw new Error(`timed out waiting for ${condition}`);
    await sleep(10);
  }
}
