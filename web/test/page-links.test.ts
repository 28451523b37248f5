// A link to a key opens that guide by an ordinary lookup, and Back returns without one.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { servePage } from "./support/cluster.js";
import { describeInBrowsers, ProxiedDeployment } from "./support/deployment.js";
import { listActiveMarkup } from "./support/markup.js";
import type { Reader } from "./support/reader.js";
import { KIDNEY_GUIDE } from "./support/records.js";
import { startServer, type TestServer } from "./support/server.js";

const HOME_GUIDE = `${"Read on.\n\n".repeat(40)}[Kidneys](/${KIDNEY_GUIDE.key}) [Ears](guide/m%C3%A9ni%C3%A8re#causes) [Gone](absent)`;

let deployment: ProxiedDeployment;
let page: { url: string; stop: () => void };
let otherSite: TestServer;

async function followLink(reader: Reader, position: number): Promise<void> {
  await reader.clickElement(`#guide-text a:nth-of-type(${position})`);
  await reader.waitForOutcome();
}

describe("links between guides", () => {
  before(async () => {
    deployment = await ProxiedDeployment.create();
    otherSite = await startServer(async (_, response) => void response.end());
    await deployment.cluster.putRecord("active", "Active", listActiveMarkup(otherSite.url).join("\n"), "active.html");
    await deployment.cluster.putVisibleRecord("home", "Home", HOME_GUIDE, "home.md");
    page = await servePage(deployment.configFile);
  });
  after(async () => {
    page?.stop();
    otherSite?.stop();
    await deployment?.destroy();
  });

  describeInBrowsers(
    () => {
      deployment.setBehaviors();
      return page.url;
    },
    (getReader) => {
      test("open the linked guide, and return to the same position without the operators", async () => {
        const reader = getReader();
        await reader.waitForGuide("home");
        await followLink(reader, 2);
        assert.equal(await reader.getText("#guide-title"), "Ménière’s disease");
        await reader.clickElement("#guide .back");
        await reader.waitUntil("history.state === 1");
        assert.ok(Number(await reader.page.evaluate("scrollY")) > 500);
        await followLink(reader, 1);
        assert.equal(await reader.getText("#guide-text"), KIDNEY_GUIDE.value);
        assert.equal(await reader.page.evaluate("location.href"), page.url);
        // Without the operators, only the page's memory can have the earlier guide.
        deployment.setBehaviors(...deployment.proxies.map(() => "down" as const));
        await reader.traverseHistory(-1);
        assert.equal(await reader.getText("#guide-title"), "Home");
        await reader.traverseHistory(1);
        assert.doesNotMatch(await reader.getText("body"), /Drink water/);
        await reader.traverseHistory(-2);
        assert.deepEqual([await reader.isVisible("#term"), await reader.getText("#status")], [true, ""]);
      });

      test("say that a key is absent, and return while a guide is loading", async () => {
        const reader = getReader();
        await reader.waitForGuide("home");
        await followLink(reader, 3);
        assert.match(await reader.getText("#guide #status"), /^This link leads to no guide/);
        await reader.checkAppearance("absent-link");
        await reader.traverseHistory(-1);
        for (const proxy of deployment.proxies) proxy.interceptRequest = () => new Promise(() => {});
        await reader.clickElement("#guide-text a");
        assert.equal(await reader.getText("#guide #status"), "Opening privately…");
        await reader.traverseHistory(-1);
        assert.deepEqual([await reader.getText("#guide-title"), await reader.getText("#status")], ["Home", ""]);
      });

      test("are the only requests that a guide can cause", async () => {
        const reader = getReader();
        await reader.waitForGuide(KIDNEY_GUIDE.key);
        const listResources = 'performance.getEntriesByType("resource").map(({ name }) => name)';
        const resources = (await reader.page.evaluate(listResources)) as string[];
        assert.ok(resources.some((url) => url.startsWith(`${page.url}main.`)));
        await reader.waitForGuide("active");
        assert.deepEqual(await reader.page.evaluate(listResources), resources);
        assert.deepEqual([otherSite.countConnections(), await reader.page.evaluate("window.hasRun")], [0, undefined]);
        // The browser reports the styles, handlers and `base` element of the sanitizer's input while it parses them.
        assert.deepEqual(
          reader.errors.splice(0).filter((error) => !/style-src|base-uri|inline event handler/.test(error)),
          [],
        );
      });
    },
  );
});
