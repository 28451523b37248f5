// The Node.js transport: HTTP/2 over TLS 1.3. It trusts only each operator's own CA, and for a relay the public CAs too.

import { isIP } from "node:net";
import { type ConnectionOptions, createSecureContext, rootCertificates, type SecureContext } from "node:tls";
import { parseEndpoint } from "./dial.js";
import { Http2Connection, type Server } from "./http2-connection.js";
import type { OperatorRequest, RelayRequest, Reply, Transport, Trust } from "./transport.js";

/** The name in every node's certificate; `ANONYMOUS_SERVER_NAME` in the `tpir-transport` crate. */
const SERVER_NAME = "tpir.invalid";
const MIN_TLS_VERSION = "TLSv1.3";
/** Bounds the sockets of an operator that keeps advertising new addresses, or keeps old connections busy. */
const MAX_CONNECTIONS_PER_PARTY = 16;

export class Http2Transport implements Transport {
  readonly usesBrowserUrls = false;
  /** Oldest first. A connection is authenticated as one party, and never used for another at the same address. */
  #connections: Http2Connection[] = [];
  readonly #relayCa: string | undefined;
  /** Parsing the public CAs takes tens of milliseconds. */
  #relayContext: SecureContext | undefined;

  constructor(relayCa?: string) {
    this.#relayCa = relayCa;
  }

  async postRequest(request: OperatorRequest, signal: AbortSignal, trust: Trust): Promise<Reply> {
    const { operator, endpoint } = request;
    const ca = trust.getCaCertificatePem(operator);
    // Without `ca`, Node.js would trust the public authorities.
    if (!ca) throw new Error(`operator ${operator} has no ca_certificate_pem`);
    const tls = { ca, servername: SERVER_NAME, minVersion: MIN_TLS_VERSION } as const;
    const server = { party: operator, ...parseEndpoint(endpoint), authority: SERVER_NAME, tls };
    return this.#getConnection(server, trust).sendRequest(request, signal);
  }

  async fetchFromRelay(
    request: RelayRequest,
    signal: AbortSignal,
    trust: Trust,
    handleHandshake?: (durationMs: number) => void,
  ): Promise<Reply> {
    const url = new URL(request.relayUrl);
    // The configuration's validation allows `http:` only for a loopback address.
    const usesTls = url.protocol !== "http:";
    const { host, port } = parseEndpoint(`${url.hostname}:${url.port || (usesTls ? 443 : 80)}`);
    const tls = usesTls ? this.#createRelayTls(host) : undefined;
    const connection = this.#getConnection({ party: url.origin, host, port, authority: url.host, tls }, trust);
    // The caller may free its state once the request has ended.
    let isPending = true;
    void connection.tcpHandshakeMs.then(
      (durationMs) => isPending && handleHandshake?.(durationMs),
      () => {},
    );
    return connection
      .sendRequest({ ...request, path: url.pathname.replace(/\/$/, "") + request.path }, signal)
      .finally(() => {
        isPending = false;
      });
  }

  close(): void {
    for (const connection of this.#connections.splice(0)) connection.destroy();
  }

  #createRelayTls(host: string): ConnectionOptions {
    this.#relayContext ??= createSecureContext({
      ca: rootCertificates.concat(this.#relayCa ?? []),
      minVersion: MIN_TLS_VERSION,
    });
    return { secureContext: this.#relayContext, host, ...(!isIP(host) && { servername: host }) };
  }

  #getConnection(server: Server, trust: Trust): Http2Connection {
    const connections = this.#listConnections(server);
    for (const connection of connections) {
      const isRevoked = connection.publicKey && trust.isKeyRevoked(connection.publicKey);
      if (isRevoked || connection.server.tls?.ca !== server.tls?.ca) connection.destroy();
    }
    const existing = connections.find(
      (connection) =>
        connection.server.host === server.host &&
        connection.server.port === server.port &&
        connection.acceptsRequests(),
    );
    return existing ?? this.#openConnection(server, trust);
  }

  #openConnection(server: Server, trust: Trust): Http2Connection {
    this.#connections = this.#connections.filter((connection) => connection.isOpen());
    const others = this.#listConnections(server);
    if (others.length >= MAX_CONNECTIONS_PER_PARTY) others[0]?.destroy();
    const connection = new Http2Connection(server, trust, () => this.#openConnection(server, trust));
    this.#connections.push(connection);
    return connection;
  }

  #listConnections({ party }: Server): Http2Connection[] {
    return this.#connections.filter((connection) => connection.server.party === party);
  }
}
