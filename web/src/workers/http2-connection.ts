// One HTTP/2 connection to an untrusted server. It owns the socket, so that no server can keep that open.

import { X509Certificate } from "node:crypto";
import { type ClientHttp2Session, connect, type IncomingHttpHeaders, type IncomingHttpStatusHeader } from "node:http2";
import type { Socket } from "node:net";
import { Duplex } from "node:stream";
import { type ConnectionOptions, checkServerIdentity, connect as connectTls } from "node:tls";
import { connectSocket } from "./dial.js";
import { FrameFilter } from "./frame-filter.js";
import { SilenceMonitor } from "./silence-monitor.js";
import { createReply, RateLimitError, RejectionError, type RelayRequest, type Reply, type Trust } from "./transport.js";

/** Larger than an answer, so that flow control adds no round trip. */
const WINDOW_BYTES = 4 << 20;
const IDLE_TIMEOUT_MS = 60_000;
/** What a server may send besides the bodies of replies: for each request, and while there is none. */
const CONTROL_ALLOWANCE_BYTES = 64 << 10;
/** The acknowledgment of a ping, as `FrameFilter` charges it. */
const PING_ALLOWANCE_BYTES = 81;

export interface Server {
  /** An operator's id, or a relay's origin. */
  party: number | string;
  host: string;
  port: number;
  /** The value of the `:authority` header. */
  authority: string;
  /** How to authenticate the server. Absent for a relay on this host. */
  tls: ConnectionOptions | undefined;
}

export class Http2Connection {
  /** The server's, once the handshake has shown it. */
  publicKey: Uint8Array | undefined;
  /** Includes the resolution of the name. It rejects if no TCP connection opens. */
  readonly tcpHandshakeMs: Promise<number>;
  /** Aborted once the connection has been destroyed. */
  readonly #lifetime = new AbortController();
  #socket: Socket | undefined;
  readonly #filter = new FrameFilter();
  /** No request is queued before the server has authenticated, so a cancelled one is never sent. */
  readonly #pendingSession: Promise<ClientHttp2Session>;
  #session: ClientHttp2Session | undefined;
  #monitor: SilenceMonitor | undefined;
  readonly #openProbe: () => Http2Connection;
  #requestCount = 0;
  #isRetired = false;

  constructor(
    readonly server: Server,
    trust: Trust,
    /** Opens a further connection to `server`, which later requests may use. */
    openProbe: () => Http2Connection,
  ) {
    this.#openProbe = openProbe;
    const startedAtMs = performance.now();
    const pendingSocket = connectSocket(server.host, server.port, this.#lifetime.signal);
    this.tcpHandshakeMs = pendingSocket.then(() => performance.now() - startedAtMs);
    this.tcpHandshakeMs.catch(() => {});
    this.#pendingSession = this.#connect(pendingSocket, trust).catch((error: unknown) => {
      this.destroy();
      throw error;
    });
  }

  isOpen(): boolean {
    return !this.#lifetime.signal.aborted;
  }

  acceptsRequests(): boolean {
    return this.isOpen() && !this.#isRetired;
  }

  async sendRequest(request: Omit<RelayRequest, "relayUrl">, signal: AbortSignal): Promise<Reply> {
    this.#requestCount++;
    // After a timeout the connection may be half open, so later requests use a new one. After a rate limit, that would
    // only add a handshake to the server's load.
    signal.addEventListener("abort", () => {
      if (!this.#session) this.destroy();
      else if (!(signal.reason instanceof RateLimitError)) this.#retire();
    });
    const session = await new Promise<ClientHttp2Session>((resolve, reject) => {
      this.#pendingSession.then(resolve, reject);
      signal.addEventListener("abort", () => reject(signal.reason));
    }).catch((error: unknown) => {
      this.#endRequest();
      throw error;
    });
    this.#filter.allowanceBytes += CONTROL_ALLOWANCE_BYTES + 2 * request.maxReplyBytes;
    let stream: ReturnType<ClientHttp2Session["request"]>;
    try {
      signal.throwIfAborted();
      const method = request.body ? "POST" : "GET";
      const target = { ":authority": this.server.authority, ":path": request.path };
      stream = session.request({ ":method": method, ...target }, { signal });
    } catch (error) {
      this.#endRequest();
      throw error;
    }
    const endTracking = this.#monitor?.trackRequest(request.body?.length ?? 0);
    let hasReply = false;
    stream.once("close", () => {
      endTracking?.(hasReply);
      this.#endRequest();
    });
    const headers = await new Promise<IncomingHttpHeaders & IncomingHttpStatusHeader>((resolve, reject) => {
      stream.on("response", resolve);
      stream.on("error", reject);
      stream.on("close", () => reject(new Error("the stream closed without a response")));
      // The stream reports nothing while its reset waits for a server that does not read.
      signal.addEventListener("abort", () => reject(signal.reason));
      if (request.body) stream.end(request.body);
    });
    hasReply = headers[":status"] === 200;
    return createReply(headers[":status"], (name) => headers[name]?.toString(), stream);
  }

  destroy(): void {
    this.#lifetime.abort();
    this.#session?.destroy();
    this.#socket?.destroy();
  }

  async #connect(pendingSocket: Promise<Socket>, trust: Trust): Promise<ClientHttp2Session> {
    const { tls } = this.server;
    const tcpSocket = await pendingSocket;
    const connectedAtMs = performance.now();
    const socket = tls ? this.#startHandshake(tcpSocket, tls, trust) : tcpSocket;
    this.#socket = socket.setTimeout(IDLE_TIMEOUT_MS, () => this.destroy());
    // Replies that precede the end of the connection are read first.
    const handleEnd = (): void => {
      this.#isRetired = true;
      setImmediate(() => this.destroy());
    };
    socket.once("end", handleEnd).once("close", handleEnd);
    await new Promise<void>((resolve, reject) => {
      // Node.js also gives this code, without a system call, to an orderly close during the handshake.
      socket.on("error", (error: NodeJS.ErrnoException) =>
        reject(error.code === "ECONNRESET" && error.syscall ? new RejectionError() : error),
      );
      socket.once("secureConnect", resolve);
      socket.once("close", () => reject(new Error("the connection closed during its handshake")));
      if (!this.isOpen()) socket.destroy();
      else if (!tls) resolve();
    });
    const connection = {
      countReceivedBytes: () => tcpSocket.bytesRead,
      sendPing: () => this.#sendPing(),
      probeEndpoint: (signal: AbortSignal) => this.#probeEndpoint(signal),
      destroy: () => this.destroy(),
    };
    this.#monitor = new SilenceMonitor(connection, performance.now() - connectedAtMs);
    return this.#startSession(socket);
  }

  #startHandshake(socket: Socket, tls: ConnectionOptions, trust: Trust): Socket {
    return connectTls({
      ...tls,
      socket,
      ALPNProtocols: ["h2"],
      rejectUnauthorized: true,
      checkServerIdentity: (name, certificate) => {
        this.publicKey = new X509Certificate(certificate.raw).publicKey.export({ type: "spki", format: "der" });
        if (trust.isKeyRevoked(this.publicKey)) return new Error("the server's certificate is revoked");
        return checkServerIdentity(name, certificate);
      },
    });
  }

  #startSession(socket: Socket): ClientHttp2Session {
    if (socket.destroyed) throw new Error("the connection closed after its handshake");
    const filteredSocket = new Duplex({
      read() {},
      // An error of the socket ends the connection through its `close` event.
      write: (chunk, _, callback) => void socket.write(chunk, () => callback()),
      writev: (chunks, callback) =>
        void socket.write(Buffer.concat(chunks.map(({ chunk }) => chunk)), () => callback()),
    });
    // The URL only sets `:scheme`. Node.js would form `:authority` from an IPv6 address without its brackets.
    const session = connect(`${this.server.tls ? "https" : "http"}://${this.server.authority}`, {
      createConnection: () => filteredSocket,
      settings: { enablePush: false, initialWindowSize: WINDOW_BYTES },
    });
    this.#session = session;
    session.setLocalWindowSize(WINDOW_BYTES);
    // A session's error also fails each of its streams.
    session.on("error", () => {});
    session.once("goaway", () => this.#retire()).once("close", () => this.destroy());
    this.#filter.allowanceBytes = CONTROL_ALLOWANCE_BYTES;
    socket.on("data", (chunk: Buffer) => {
      try {
        for (const frame of this.#filter.filterChunk(chunk)) session.destroyed || filteredSocket.push(frame);
      } catch {
        this.destroy();
      }
    });
    return session;
  }

  /** Resolves to whether the server has acknowledged the ping. */
  async #sendPing(): Promise<boolean> {
    try {
      const session = await this.#pendingSession;
      this.#filter.allowanceBytes += PING_ALLOWANCE_BYTES;
      return await new Promise((resolve) => session.ping((error) => resolve(!error)));
    } catch {
      return false;
    }
  }

  /** The probe stays open as this connection's successor, unless `signal` aborts while it has no request. */
  async #probeEndpoint(signal: AbortSignal): Promise<boolean> {
    const probe = this.#openProbe();
    const retireProbe = (): void => probe.#retire();
    signal.addEventListener("abort", retireProbe);
    try {
      return await probe.#sendPing();
    } finally {
      signal.removeEventListener("abort", retireProbe);
    }
  }

  /** Ends the connection after its open requests. */
  #retire(): void {
    this.#isRetired = true;
    if (this.#requestCount === 0) setImmediate(() => this.destroy());
  }

  #endRequest(): void {
    if (--this.#requestCount > 0) return;
    this.#filter.allowanceBytes = CONTROL_ALLOWANCE_BYTES;
    if (this.#isRetired) this.#retire();
  }
}
