// What the page says about a search that lists nothing.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { servePage, TestCluster } from "./support/cluster.js";
import { describeInBrowsers } from "./support/deployment.js";

let cluster: TestCluster;
let page: { url: string; stop: () => void };

describe("the messages of a search", () => {
  before(async () => {
    // A word's list keeps only the shortest titles, so that of "cancer" lacks the clinic.
    const guides = Array.from({ length: 300 }, (_, index) => ({
      key: `g${index}`,
      title: `Cancer ${index}`,
      value: "A",
    }));
    const clinic = { key: "clinics/1", title: "Karmanos Regional Cancer Center of Greater Detroit", value: "B" };
    cluster = await TestCluster.create([...guides, clinic]);
    page = await servePage(cluster.configFile, "--clinic-prefix", "clinics/");
  });
  after(async () => {
    page?.stop();
    await cluster?.destroy();
  });

  describeInBrowsers(
    () => page.url,
    (getReader) => {
      test("denies that a result exists only after an exhaustive search", async () => {
        const reader = getReader();
        await reader.waitUntil('document.querySelector("#kind")?.checkVisibility()');
        await reader.page.select("#kind", "clinics");
        await reader.searchTitles("cancer");
        assert.match(await reader.getText("#status"), /^This search listed nothing, but there may be a result/);
        await reader.searchTitles("xylophone");
        assert.match(await reader.getText("#status"), /^No results found/);
      });
    },
  );
});
