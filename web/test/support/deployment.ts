// A cluster whose operators browsers reach through proxies, and the hooks that the page's test suites share.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, afterEach, before, beforeEach, describe } from "node:test";
import type { Browser } from "puppeteer-core";
import { stringify } from "smol-toml";
import { type ClientConfig, loadConfig } from "tpir-client/node";
import { BROWSER_NAMES, type BrowserName, type BrowserSettings, launchBrowser } from "./browser.js";
import { servePage, TestCluster } from "./cluster.js";
import { type Behavior, OperatorProxy } from "./proxy.js";
import { Reader } from "./reader.js";
import { type Certificate, createCertificate } from "./server.js";

export class ProxiedDeployment {
  readonly proxies: OperatorProxy[] = [];
  readonly configFile: string;
  certificate: Certificate | undefined;

  private constructor(
    readonly cluster: TestCluster,
    readonly config: ClientConfig,
  ) {
    this.configFile = join(cluster.temporaryDirectory, "proxied.toml");
  }

  static async create(scheme: "http" | "https" = "http", records?: object[]): Promise<ProxiedDeployment> {
    const cluster = await TestCluster.create(records);
    const deployment = new ProxiedDeployment(cluster, await loadConfig(cluster.configFile));
    if (scheme === "https") deployment.certificate = await createCertificate(cluster.temporaryDirectory);
    for (const operator of deployment.config.operators) {
      const upstreamUrl = operator.browser_urls?.[0] ?? assert.fail("browser_urls is empty");
      const proxy = await OperatorProxy.start(upstreamUrl, deployment.certificate);
      deployment.proxies.push(proxy);
      operator.browser_urls = [proxy.server.url];
    }
    await writeFile(deployment.configFile, stringify(deployment.config));
    return deployment;
  }

  /** Removes the browser URLs of two operators. A late reply then causes no second quorum, so counts of queries are exact. */
  async limitToOneQuorum(): Promise<void> {
    for (const operator of this.config.operators.slice(-2)) operator.browser_urls = [];
    await writeFile(this.configFile, stringify(this.config));
  }

  /** Sets the behavior of the first operators, makes the others honest, and clears the recorded requests. */
  setBehaviors(...behaviors: Behavior[]): void {
    for (const [index, proxy] of this.proxies.entries()) {
      Object.assign(proxy, {
        behavior: behaviors[index] ?? "honest",
        requests: [],
        droppedRequestCount: 0,
        interceptRequest: undefined,
      });
    }
  }

  async destroy(): Promise<void> {
    for (const proxy of this.proxies) proxy.server.stop();
    await this.cluster.destroy();
  }
}

/** Runs a cluster with `records`, and its page, during the current suite. The result is filled before the first test. */
export function useServedPage(records?: object[]): { cluster: TestCluster; url: string } {
  const served = {} as { cluster: TestCluster; url: string; stop?: () => void };
  before(async () => {
    served.cluster = await TestCluster.create(records);
    Object.assign(served, await servePage(served.cluster.configFile));
  });
  after(async () => {
    served.stop?.();
    await served.cluster?.destroy();
  });
  return served;
}

/** Defines one suite for each browser. Each test gets a tab with empty storage, at the URL that `prepare` returns. */
export function describeInBrowsers(
  prepare: () => string,
  defineTests: (getReader: () => Reader, browserName: BrowserName) => void,
  settings?: BrowserSettings,
): void {
  for (const browserName of BROWSER_NAMES) {
    describe(`in ${browserName}`, () => {
      let browser: Browser;
      let reader: Reader;
      before(async () => {
        browser = await launchBrowser(browserName, settings);
      });
      after(() => browser?.close());
      beforeEach(async () => {
        reader = await Reader.openTab(await browser.createBrowserContext());
        await reader.page.goto(prepare());
      });
      afterEach(async () => {
        await reader.page.browserContext().close();
        assert.deepEqual(reader.errors, []);
      });
      defineTests(() => reader, browserName);
    });
  }
}

/**
 * Defines one suite for each browser, which accepts the tests' certificate. The tests open their own tabs, and run one at
 * a time, because Firefox fails to open a tab while the selected one is closing.
 */
export function describeWithBrowsers(defineTests: (getBrowser: () => Browser, browserName: BrowserName) => void): void {
  for (const browserName of BROWSER_NAMES) {
    describe(`in ${browserName}`, { concurrency: 1 }, () => {
      let browser: Browser;
      before(async () => {
        browser = await launchBrowser(browserName, { acceptsTestCertificate: true });
      });
      after(() => browser?.close());
      defineTests(() => browser, browserName);
    });
  }
}
