// The Node.js transport: HTTP/2 over TLS 1.3, trusting only each operator's own CA.

import { X509Certificate } from "node:crypto";
import { type ClientHttp2Session, connect, type IncomingHttpHeaders, type IncomingHttpStatusHeader } from "node:http2";
import { checkServerIdentity } from "node:tls";
import { ADVICE_HEADER, type OperatorReply, type OperatorRequest, type Transport, type Trust } from "./transport.js";

/** The name in every node's certificate; `ANONYMOUS_SERVER_NAME` in the `tpir-transport` crate. */
const SERVER_NAME = "tpir.invalid";
/** Larger than an answer, so that flow control adds no round trip. */
const WINDOW_BYTES = 4 << 20;
const IDLE_TIMEOUT_MS = 60_000;
/** Bounds the sockets of an operator that keeps advertising new addresses. */
const MAX_SESSIONS_PER_OPERATOR = 16;

interface Connection {
  operator: number;
  endpoint: string;
  ca: string;
  /** The server's, once the handshake has shown it. */
  publicKey?: Uint8Array;
  session: ClientHttp2Session;
}

export class Http2Transport implements Transport {
  readonly usesBrowserUrls = false;
  /** Oldest first. A session is authenticated as one operator, and never used for another at the same address. */
  #connections: Connection[] = [];

  async postRequest(request: OperatorRequest, signal: AbortSignal, trust: Trust): Promise<OperatorReply> {
    const session = this.#getSession(request, trust);
    // After a timeout the connection may be half open, so later requests use a new one.
    signal.addEventListener("abort", () => (session.connecting ? session.destroy() : session.close()));
    const stream = session.request({ ":method": "POST", ":path": request.path }, { signal });
    const headers = await new Promise<IncomingHttpHeaders & IncomingHttpStatusHeader>((resolve, reject) => {
      stream.on("response", resolve);
      stream.on("error", reject);
      stream.on("close", () => reject(new Error("the stream closed without a response")));
      stream.end(request.body);
    });
    if (headers[":status"] !== 200) throw new Error(`HTTP status ${headers[":status"]}`);
    return { advice: headers[ADVICE_HEADER]?.toString(), chunks: stream };
  }

  close(): void {
    for (const { session } of this.#connections.splice(0)) session.destroy();
  }

  #getSession({ operator, endpoint }: OperatorRequest, trust: Trust): ClientHttp2Session {
    const ca = trust.getCaCertificatePem(operator);
    // Without `ca`, Node.js would trust the public authorities.
    if (!ca) throw new Error(`operator ${operator} has no ca_certificate_pem`);
    for (const connection of this.#connections.filter((connection) => connection.operator === operator)) {
      const isRevoked = connection.publicKey && trust.isKeyRevoked(connection.publicKey);
      if (isRevoked || connection.ca !== ca) connection.session.destroy();
    }
    this.#connections = this.#connections.filter(({ session }) => !session.closed && !session.destroyed);
    const candidates = this.#connections.filter((connection) => connection.operator === operator);
    const existing = candidates.find((connection) => connection.endpoint === endpoint);
    if (existing) return existing.session;
    if (candidates.length >= MAX_SESSIONS_PER_OPERATOR) candidates[0]?.session.destroy();

    const session = connect(`https://${endpoint}`, {
      ca,
      servername: SERVER_NAME,
      minVersion: "TLSv1.3",
      rejectUnauthorized: true,
      checkServerIdentity: (name, certificate) => {
        connection.publicKey = new X509Certificate(certificate.raw).publicKey.export({ type: "spki", format: "der" });
        if (trust.isKeyRevoked(connection.publicKey)) return new Error("the server's certificate is revoked");
        return checkServerIdentity(name, certificate);
      },
      settings: { enablePush: false, initialWindowSize: WINDOW_BYTES },
    });
    session.once("connect", () => session.destroyed || session.setLocalWindowSize(WINDOW_BYTES));
    // A session's error also fails each of its streams.
    session.on("error", () => {});
    session.setTimeout(IDLE_TIMEOUT_MS, () => session.destroy());
    const connection: Connection = { operator, endpoint, ca, session };
    this.#connections.push(connection);
    return session;
  }
}
