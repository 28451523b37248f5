// Prints when each request of a page and its workers started, got its headers and ended, as the browser reported it.

import type { HTTPRequest, Page } from "puppeteer-core";

const MAX_LABEL_LENGTH = 40;

interface Entry {
  label: string;
  /** The `Date.now()` of each event so far. */
  times: number[];
}

export class Waterfall {
  readonly #entries = new Map<object, Entry>();

  constructor(page: Page) {
    const recordEvent = (request: HTTPRequest): void => void this.#entries.get(request)?.times.push(Date.now());
    page.on("request", (request) => {
      this.#entries.set(request, { label: `${request.method()} ${new URL(request.url()).pathname}`, times: [] });
      recordEvent(request);
    });
    page.on("response", (response) => recordEvent(response.request()));
    page.on("requestfinished", recordEvent);
    page.on("console", (message) => this.#entries.set(message, { label: message.text(), times: [Date.now()] }));
  }

  /** Writes to standard error, in milliseconds after `startTime`. Console messages appear among the requests. */
  printInterval(name: string, startTime: number, endTime: number): void {
    console.error(`${name}: ${endTime - startTime} ms`);
    for (const { label, times } of this.#entries.values()) {
      if (times.every((time) => time < startTime)) continue;
      const columns = times.map((time) => String(time - startTime).padStart(6));
      console.error(`  ${label.slice(0, MAX_LABEL_LENGTH).padEnd(MAX_LABEL_LENGTH)}${columns.join("")}`);
    }
  }
}
