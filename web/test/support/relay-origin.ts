// An HTTP/2 server that is both the page's origin and its only relay, and whose replies a test can replace.

import { writeFile } from "node:fs/promises";
import type { IncomingMessage, ServerResponse } from "node:http";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { after, before, type TestContext } from "node:test";
import type { Browser } from "puppeteer-core";
import { stringify } from "smol-toml";
import { loadConfig } from "tpir-client/node";
import { servePage, TestCluster } from "./cluster.js";
import { Reader } from "./reader.js";
import { type Certificate, createCertificate, startServer, waitUntil } from "./server.js";

export const VIEW_PATH = "/v1/relay/view";
export const QUERY_PATH = "/v1/relay/query";
export const PART_PATH_PREFIX = "/v1/relay/parts/";
/** Each origin replaces it in the page with its own URL. */
const PLACEHOLDER_URL = "https://relay.invalid";
const REMOVED_HEADERS = ["connection", "keep-alive", "transfer-encoding", "content-length"];

export interface RelayedSite {
  cluster: TestCluster;
  certificate: Certificate;
  pageUrl: string;
  relayUrl: string;
}

export interface UpstreamReply {
  status: number;
  headers: Record<string, string>;
  body: Buffer;
}

export interface OriginRequest {
  method: string;
  path: string;
  response: ServerResponse;
  /** Whether the reply has been sent or the browser has cancelled it. */
  isClosed: boolean;
  /** 0 until `fetchReply` has read the body. */
  bodyByteCount: number;
  fetchReply(): Promise<UpstreamReply>;
}

/** Runs a cluster with a relay, and its page, during the current suite. The result is filled before the first test. */
export function useRelayedSite(records?: object[], ...pageOptions: string[]): RelayedSite {
  const site = {} as RelayedSite;
  let stopPage: (() => void) | undefined;
  before(async () => {
    site.cluster = await TestCluster.create(records, ["--relays", "1"]);
    const config = await loadConfig(site.cluster.configFile);
    const configFile = join(site.cluster.temporaryDirectory, "page.toml");
    await writeFile(configFile, stringify({ ...config, relay_urls: [PLACEHOLDER_URL], direct_fallback: false }));
    ({ url: site.pageUrl, stop: stopPage } = await servePage(configFile, ...pageOptions));
    site.certificate = await createCertificate(site.cluster.temporaryDirectory);
    site.relayUrl = config.relay_urls?.[0] ?? "";
    await waitUntil(async () => (await fetch(site.relayUrl + VIEW_PATH)).headers.has("tpir-parts"));
  });
  after(async () => {
    stopPage?.();
    await site.cluster?.destroy();
  });
  return site;
}

export function sendReply({ response }: OriginRequest, { status, headers, body }: UpstreamReply): void {
  response.writeHead(status, headers).end(body);
}

export async function forwardRequest(request: OriginRequest): Promise<void> {
  sendReply(request, await request.fetchReply());
}

/** One reader's tab with an empty cache, and an origin that only this tab uses. */
export class Visit {
  readonly requests: OriginRequest[] = [];
  handleRequest: (request: OriginRequest) => Promise<unknown> | undefined = forwardRequest;
  url!: string;
  reader!: Reader;
  close!: () => Promise<void>;

  static async create(context: TestContext, site: RelayedSite, browser: Browser): Promise<Visit> {
    const visit = new Visit();
    const server = await startServer(
      async (incoming, response) => void (await visit.handleRequest(visit.#addRequest(site, incoming, response))),
      site.certificate,
      true,
    );
    context.after(server.stop);
    visit.url = server.url;
    visit.reader = await Reader.openTab(await browser.createBrowserContext());
    let closing: Promise<void> | undefined;
    visit.close = () => {
      server.stop();
      closing ??= visit.reader.page.browserContext().close();
      return closing;
    };
    context.after(visit.close);
    return visit;
  }

  /** Does not wait for the page, whose requests a test may hold. */
  async startLoading(fragment = ""): Promise<void> {
    await this.reader.page.evaluate(`void setTimeout(() => location.assign("${this.url}/${fragment}"))`);
  }

  async loadPage(fragment = ""): Promise<void> {
    await this.reader.page.goto(`${this.url}/${fragment}`, { waitUntil: "domcontentloaded" });
  }

  listRequests(pathPrefix: string): OriginRequest[] {
    return this.requests.filter(({ path }) => path.startsWith(pathPrefix));
  }

  /** Runs `source` first in the page and in each of its workers. */
  async injectScript(source: string): Promise<void> {
    await this.reader.page.evaluateOnNewDocument(`{${source}}; window.Blob = class extends Blob {
      constructor(parts, options) { super([${JSON.stringify(`{${source}};`)}, ...parts], options) }
    }`);
  }

  #addRequest(site: RelayedSite, incoming: IncomingMessage, response: ServerResponse): OriginRequest {
    const { method = "", url: path = "" } = incoming;
    const fetchReply = async (): Promise<UpstreamReply> => {
      const url = new URL(path, path.startsWith("/v1/") ? site.relayUrl : site.pageUrl);
      const requestBody = method === "POST" ? await buffer(incoming) : null;
      request.bodyByteCount = requestBody?.length ?? 0;
      const reply = await fetch(url, { method, headers: { "accept-encoding": "identity" }, body: requestBody });
      const body = Buffer.from(await reply.arrayBuffer());
      return {
        status: reply.status,
        headers: Object.fromEntries([...reply.headers].filter(([name]) => !REMOVED_HEADERS.includes(name))),
        body: path === "/" ? Buffer.from(body.toString().replaceAll(PLACEHOLDER_URL, this.url)) : body,
      };
    };
    const request = { method, path, response, isClosed: false, bodyByteCount: 0, fetchReply };
    response.on("error", () => {}).once("close", () => (request.isClosed = true));
    this.requests.push(request);
    return request;
  }
}
