// Operates the page in one tab, as a reader does.

import assert from "node:assert/strict";
import { join } from "node:path";
import axe from "axe-core";
import type { BrowserContext, Page } from "puppeteer-core";
import { waitUntil } from "./server.js";

const PHONE_VIEWPORT = { width: 360, height: 720, deviceScaleFactor: 2 };
const MAX_DOUBLE_TAP_INTERVAL_MS = 500;

export class Reader {
  /** Uncaught exceptions and violations of the Content Security Policy. */
  readonly errors: string[] = [];

  private constructor(readonly page: Page) {}

  static async openTab(context: BrowserContext): Promise<Reader> {
    const reader = new Reader(await context.newPage());
    reader.page.setDefaultTimeout(60_000);
    const recordError = (text: string): void => {
      // After a navigation Firefox may try its default icon. The policy is meant to block that request.
      if (!/blocked the loading .*\/favicon\.ico/.test(text)) reader.errors.push(text);
    };
    reader.page.on("pageerror", (error) => recordError(String(error)));
    reader.page.on("console", (message) => {
      if (/Security.Policy/.test(message.text())) recordError(message.text());
    });
    await reader.page.setViewport(PHONE_VIEWPORT);
    return reader;
  }

  async setWidth(width: number): Promise<void> {
    await this.page.setViewport({ ...PHONE_VIEWPORT, width });
  }

  /** Polls on a timer, because a background tab gets no animation frames. */
  async waitUntil(expression: string): Promise<void> {
    await this.page.waitForFunction(expression, { polling: 20 }).catch((cause: unknown) => {
      throw new Error(`timed out waiting for ${expression}`, { cause });
    });
  }

  getText(selector: string): Promise<string> {
    return this.page.$eval(selector, (element) => element.textContent ?? "");
  }

  listTexts(selector: string): Promise<string[]> {
    return this.page.$$eval(selector, (elements) => elements.map((element) => element.textContent ?? ""));
  }

  isVisible(selector: string): Promise<boolean> {
    return this.page.$eval(selector, (element) => element.checkVisibility({ visibilityProperty: true }));
  }

  /** The page ignores the pointer for a moment after it changes its view. */
  async clickElement(selector: string): Promise<void> {
    await this.waitUntil('getComputedStyle(document.body).pointerEvents !== "none"');
    await this.page.click(selector);
  }

  /**
   * Taps twice, with the longest interval of a double tap on the page's timers. The real interval depends on the load
   * of the host.
   */
  async tapTwice(x: number, y: number): Promise<void> {
    await this.waitUntil('getComputedStyle(document.body).pointerEvents !== "none"');
    await this.page.evaluate(`{
      const [originals, timers] = [{ setTimeout, clearTimeout }, new Map()];
      let lastId = 0;
      window.setTimeout = (callback, delayMs = 0) => (timers.set(--lastId, { callback, delayMs }), lastId);
      window.clearTimeout = (id) => timers.delete(id) || originals.clearTimeout.call(window, id);
      window.advanceTimers = (durationMs) =>
        timers.forEach(({ callback, delayMs }, id) => delayMs <= durationMs && timers.delete(id) && callback());
      window.resumeTimers = () => {
        Object.assign(window, originals);
        timers.forEach(({ callback, delayMs }) => setTimeout(callback, delayMs));
      };
    }`);
    await this.page.mouse.click(x, y);
    await this.page.evaluate(`advanceTimers(${MAX_DOUBLE_TAP_INTERVAL_MS})`);
    await this.page.mouse.click(x, y);
    await this.page.evaluate("resumeTimers()");
  }

  /** Moves through the history. `Page.goBack` would wait for a load event. */
  async traverseHistory(delta: number): Promise<void> {
    await this.page.evaluate(
      `new Promise((resolve) => { addEventListener("popstate", () => resolve(), { once: true }); history.go(${delta}) })`,
    );
  }

  async submitText(inputSelector: "#term" | "#key" | "#postcode", text: string): Promise<void> {
    if (await this.isVisible("#guide")) await this.traverseHistory(-1);
    await this.page.$eval(
      inputSelector,
      (element, value) => {
        element.closest("details")?.setAttribute("open", "");
        Object.assign(element as HTMLInputElement, { value }).focus();
      },
      text,
    );
    await this.page.keyboard.press("Enter");
  }

  async waitForOutcome(): Promise<void> {
    await this.waitUntil('!document.querySelector("#status").textContent.endsWith("…")');
  }

  async searchTitles(term: string): Promise<void> {
    await this.submitText("#term", term);
    await this.waitForOutcome();
  }

  async openKey(key: string): Promise<void> {
    await this.submitText("#key", key);
    await this.waitForOutcome();
  }

  /** Repeats the lookup, because the page may read a version from before the guide's edit. */
  async waitForGuide(key: string): Promise<void> {
    await waitUntil(() => this.openKey(key).then(() => this.isVisible("#guide")));
  }

  async openFirstHit(term: string): Promise<void> {
    await this.searchTitles(term);
    await this.clickElement("#hits button");
    await this.waitForOutcome();
  }

  /** Opens the warning of each link in the guide, and returns the URLs that it offers. */
  listLinkUrls(): Promise<string[]> {
    return this.page.$$eval("#guide-text a", (links) =>
      links.map((link) => {
        link.click();
        const url = document.querySelector<HTMLAnchorElement>("dialog[open] a")?.href ?? "";
        document.getElementById("link-cancel")?.click();
        return url;
      }),
    );
  }

  /** Checks accessibility and width. Also saves a screenshot if SCREENSHOT_DIRECTORY is set. */
  async checkAppearance(name: string): Promise<void> {
    const directory = process.env.SCREENSHOT_DIRECTORY;
    if (directory) {
      const browserName = (await this.page.browser().version()).split("/")[0]?.toLowerCase();
      await this.page.screenshot({ path: `${join(directory, `${browserName}-${name}`)}.png` });
    }
    await this.page.evaluate(`${axe.source}; undefined`);
    const violations = await this.page.evaluate(
      'axe.run({ preload: false }).then(({ violations }) => violations.map(({ id, nodes }) => id + ": " + nodes[0].html))',
    );
    assert.deepEqual(violations, []);
    assert.equal(
      await this.page.evaluate("document.documentElement.scrollWidth - document.documentElement.clientWidth"),
      0,
    );
  }
}
