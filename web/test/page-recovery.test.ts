// What the page does when its origin or its relay is slow, cached, busy or broken.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { describeWithBrowsers } from "./support/deployment.js";
import { KIDNEY_GUIDE } from "./support/records.js";
import {
  forwardRequest,
  PART_PATH_PREFIX,
  QUERY_PATH,
  sendReply,
  useRelayedSite,
  VIEW_PATH,
  Visit,
} from "./support/relay-origin.js";
import { waitUntil } from "./support/server.js";

const LINK = `#key=${KIDNEY_GUIDE.key}`;
/** `RelayedOutcome::Failed` for one operator, without a view. It follows the wire format's number. */
const FAILED_OUTCOME = [2, 0b10, 0, 0];

/** A message on the channel `timers` makes every pending timer of 25 s or more expire at once. */
const TIMER_SCRIPT = `
  const [startTimer, stopTimer, callbacks] = [setTimeout, clearTimeout, new Map()];
  self.setTimeout = (callback, delayMs) => {
    const id = startTimer(callback, delayMs);
    if (delayMs >= 25000) callbacks.set(id, callback);
    return id;
  };
  self.clearTimeout = (id) => (callbacks.delete(id), stopTimer(id));
  (self.timerChannel = new BroadcastChannel("timers")).onmessage = () =>
    [...callbacks].forEach(([id, callback]) => (clearTimeout(id), callback()));`;

/** Keeps each result of the decoder worker, and its end, until after its deadline. */
const LATE_DECODER_SCRIPT = `
  const { postMessage } = MessagePort.prototype;
  MessagePort.prototype.postMessage = function (message, ...rest) {
    if (message?.result) for (const endMs = performance.now() + 1500; performance.now() < endMs; );
    postMessage.call(this, message, ...rest);
  };`;

async function expireTimersUntilAlert({ reader }: Visit): Promise<void> {
  await waitUntil(async () => {
    await reader.page.evaluate('new BroadcastChannel("timers").postMessage(0)');
    return (await reader.getText("#alert")) !== "";
  });
}

async function assertGuideIsShown({ reader }: Visit): Promise<void> {
  await reader.waitUntil('document.querySelector("#guide-text > *, #alert:not(:empty)")');
  assert.deepEqual([await reader.getText("#alert"), await reader.getText("#guide-text")], ["", KIDNEY_GUIDE.value]);
}

describe("the page's recovery", () => {
  const site = useRelayedSite();

  describeWithBrowsers((getBrowser, browserName) => {
    test("shows a record and a ranking that have missed their deadline", async (context) => {
      const visit = await Visit.create(context, site, getBrowser());
      await visit.injectScript(LATE_DECODER_SCRIPT);
      await visit.loadPage(LINK);
      await assertGuideIsShown(visit);
      await visit.reader.searchTitles("kidney");
      assert.deepEqual(await visit.reader.listTexts("#hits .key"), [KIDNEY_GUIDE.key]);
    });

    test("adds the age of a cached page to its date", async (context) => {
      const visit = await Visit.create(context, site, getBrowser());
      visit.handleRequest = async (request) => {
        const reply = await request.fetchReply();
        const date = new Date(Date.now() - 600_000).toUTCString();
        if (request.path === "/") Object.assign(reply.headers, { date, age: "600" });
        sendReply(request, reply);
      };
      await visit.loadPage(LINK);
      await assertGuideIsShown(visit);
    });

    test("validates its first view, which a restored tab may have in its cache", async (context) => {
      const visit = await Visit.create(context, site, getBrowser());
      // Without its module, the client cannot request a view of its own before a slow loader does.
      visit.handleRequest = (request) => (request.path.startsWith("/lookup.") ? undefined : forwardRequest(request));
      await visit.loadPage();
      await waitUntil(() => visit.listRequests(VIEW_PATH).length > 0);
      assert.equal(visit.listRequests(VIEW_PATH)[0]?.response.req.headers["cache-control"], "max-age=0");
    });

    test("ends a search whose code does not arrive, and repeats it on request", async (context) => {
      const visit = await Visit.create(context, site, getBrowser());
      visit.handleRequest = (request) => (request.path.startsWith("/search.") ? undefined : forwardRequest(request));
      await visit.injectScript(TIMER_SCRIPT);
      await visit.loadPage();
      await waitUntil(() => visit.listRequests("/search.").length > 0);
      await visit.reader.submitText("#term", "kidney");
      await expireTimersUntilAlert(visit);
      await waitUntil(() => visit.listRequests("/search.").every(({ isClosed }) => isClosed));
      visit.handleRequest = forwardRequest;
      await visit.reader.checkAppearance("retry");
      await visit.reader.clickElement("#retry");
      await visit.reader.waitForOutcome();
      assert.deepEqual(await visit.reader.listTexts("#hits .key"), [KIDNEY_GUIDE.key]);
    });

    // Such a lookup could need a synchronous download, which Firefox runs on the thread that draws.
    test("starts no lookup without the deferred code once a guide may be drawn", async (context) => {
      const visit = await Visit.create(context, site, getBrowser());
      visit.handleRequest = async (request) =>
        request.path.startsWith("/deferred.") ? request.response.writeHead(503).end() : forwardRequest(request);
      await visit.loadPage(LINK);
      await assertGuideIsShown(visit);
      const queryCount = visit.listRequests(QUERY_PATH).length;
      await visit.reader.openKey(KIDNEY_GUIDE.key);
      assert.notEqual(await visit.reader.getText("#alert"), "");
      assert.equal(visit.listRequests(QUERY_PATH).length, queryCount);
      visit.handleRequest = forwardRequest;
      await visit.reader.clickElement("#retry");
      await assertGuideIsShown(visit);
    });

    for (const prefix of ["/main.", "/lookup."]) {
      test(`says so if ${prefix} does not arrive, and opens the link after a reload`, async (context) => {
        const visit = await Visit.create(context, site, getBrowser());
        visit.handleRequest = (request) => (request.path.startsWith(prefix) ? undefined : forwardRequest(request));
        await visit.injectScript(TIMER_SCRIPT);
        await visit.startLoading(LINK);
        await waitUntil(() => visit.listRequests(prefix).length > 0 && visit.listRequests(VIEW_PATH).length > 0);
        await visit.reader.waitUntil('document.getElementById("worker-source")');
        // A main script that is still loading would time out too, and then remove the alert.
        if (prefix !== "/main.") await visit.reader.waitUntil('document.getElementById("operators").textContent');
        await expireTimersUntilAlert(visit);
        assert.match(await visit.reader.getText("#alert"), /Reload/);
        visit.handleRequest = forwardRequest;
        for (const { response } of visit.listRequests(prefix)) response.destroy();
        await visit.reader.page.reload();
        await assertGuideIsShown(visit);
      });
    }

    for (const recovery of ["a retry", "a reload"]) {
      test(`opens a link after ${recovery} if the renderer has failed to load`, async (context) => {
        const visit = await Visit.create(context, site, getBrowser());
        visit.handleRequest = async (request) =>
          request.path.startsWith("/renderer.") ? request.response.writeHead(503).end() : forwardRequest(request);
        await visit.loadPage(LINK);
        await visit.reader.waitUntil('document.querySelector("#alert:not(:empty)")');
        visit.handleRequest = forwardRequest;
        await (recovery === "a retry" ? visit.reader.clickElement("#retry") : visit.reader.page.reload());
        await assertGuideIsShown(visit);
        assert.equal(await visit.reader.page.evaluate("location.hash"), "");
      });
    }

    test("leaves no key in the history if the reader goes back from a link that has no result", async (context) => {
      const visit = await Visit.create(context, site, getBrowser());
      visit.handleRequest = (request) => (request.path === QUERY_PATH ? undefined : forwardRequest(request));
      await visit.reader.page.goto(`${visit.url}/index.html`);
      await visit.loadPage(LINK);
      await visit.reader.waitUntil('location.hash === ""');
      for (const [delta, path] of [
        [-1, "/index.html"],
        [1, "/"],
      ]) {
        await visit.reader.page.evaluate(`void setTimeout(() => history.go(${delta}))`);
        await visit.reader.waitUntil(`location.pathname === "${path}" && document.readyState === "complete"`);
      }
      assert.equal(
        await visit.reader.page.evaluate('location.hash + document.getElementById("status").textContent'),
        "",
      );
    });

    test("repeats a query that the relay has failed to answer, with the same size for any key", async (context) => {
      const sizeLists: number[][] = [];
      for (const key of [KIDNEY_GUIDE.key, "absent"]) {
        const [visit, sizes] = [await Visit.create(context, site, getBrowser()), [] as number[]];
        visit.handleRequest = async (request) => {
          if (request.path !== QUERY_PATH) return forwardRequest(request);
          const reply = await request.fetchReply();
          if (sizes.push(request.bodyByteCount) > 1) return sendReply(request, reply);
          sendReply(request, { ...reply, body: Buffer.from([reply.body[0] ?? 0, ...FAILED_OUTCOME]) });
        };
        await visit.loadPage(`#key=${key}`);
        await visit.reader.waitForOutcome();
        assert.deepEqual([await visit.reader.getText("#alert"), sizes.length > 1], ["", true]);
        sizeLists.push(sizes.slice(0, 2));
      }
      assert.deepEqual(sizeLists[1], sizeLists[0]);
    });

    // Firefox has no request streams.
    test("obeys status 429 for a query whose upload has not ended", {
      skip: browserName !== "chromium",
    }, async (context) => {
      const visit = await Visit.create(context, site, getBrowser());
      const partLists = (await fetch(site.relayUrl + VIEW_PATH)).headers.get("tpir-parts") ?? "";
      const directoryPath = PART_PATH_PREFIX + partLists.split(/[ ,]/)[1];
      let hasRefusal = false;
      visit.reader.page.on("response", (response) => (hasRefusal ||= response.status() === 429));
      visit.handleRequest = async (request) => {
        if (request.path === QUERY_PATH) return request.response.writeHead(429, { "retry-after": "30" }).end();
        if (request.path === directoryPath) await waitUntil(() => hasRefusal);
        return forwardRequest(request);
      };
      await visit.loadPage(LINK);
      await visit.reader.waitForOutcome();
      assert.match(await visit.reader.getText("#alert"), /busy/);
      assert.equal(visit.listRequests(QUERY_PATH).length, 1);
    });
  });
});
