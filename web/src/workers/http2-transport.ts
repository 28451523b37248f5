// The Node.js transport: HTTP/2 over TLS 1.3, trusting only each operator's own CA.

import { Http2Connection } from "./http2-connection.js";
import type { OperatorReply, OperatorRequest, Transport, Trust } from "./transport.js";

/** Bounds the sockets of an operator that keeps advertising new addresses, or keeps old connections busy. */
const MAX_CONNECTIONS_PER_OPERATOR = 16;

export class Http2Transport implements Transport {
  readonly usesBrowserUrls = false;
  /** Oldest first. A connection is authenticated as one operator, and never used for another at the same address. */
  #connections: Http2Connection[] = [];

  async postRequest(request: OperatorRequest, signal: AbortSignal, trust: Trust): Promise<OperatorReply> {
    return this.#getConnection(request, trust).postRequest(request, signal);
  }

  close(): void {
    for (const connection of this.#connections.splice(0)) connection.destroy();
  }

  #getConnection({ operator, endpoint }: OperatorRequest, trust: Trust): Http2Connection {
    const ca = trust.getCaCertificatePem(operator);
    // Without `ca`, Node.js would trust the public authorities.
    if (!ca) throw new Error(`operator ${operator} has no ca_certificate_pem`);
    for (const connection of this.#connections.filter((connection) => connection.operator === operator)) {
      const isRevoked = connection.publicKey && trust.isKeyRevoked(connection.publicKey);
      if (isRevoked || connection.ca !== ca) connection.destroy();
    }
    const existing = this.#connections.find(
      (connection) =>
        connection.operator === operator && connection.endpoint === endpoint && connection.acceptsRequests(),
    );
    return existing ?? this.#openConnection(operator, endpoint, ca, trust);
  }

  #openConnection(operator: number, endpoint: string, ca: string, trust: Trust): Http2Connection {
    this.#connections = this.#connections.filter((connection) => connection.isOpen());
    const others = this.#connections.filter((connection) => connection.operator === operator);
    if (others.length >= MAX_CONNECTIONS_PER_OPERATOR) others[0]?.destroy();
    const openProbe = (): Http2Connection => this.#openConnection(operator, endpoint, ca, trust);
    const connection = new Http2Connection(operator, endpoint, ca, trust, openProbe);
    this.#connections.push(connection);
    return connection;
  }
}
