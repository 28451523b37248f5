// A tap does what the page showed: it opens that hit, or dials that number.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { describeInBrowsers, useServedPage } from "./support/deployment.js";

/** No text becomes a link by itself, because its digits may be two numbers, opening hours or a dose. */
const PHONE_TEXTS = [
  "Phone: 116 117 (0-24)",
  "Phone: 116117 (all day)",
  "Tel: 15-17-18-112",
  "Tel: +7 (8) 495 123-45-67",
  "**Phone:**1-800-222-1222",
  "Helpline: *4141",
  "Call 911. 1-800-222-1222 for poison control",
  "Call 0800 123 456 for advice",
];
const PHONE_LINKS = "[116 117](tel:116117) (0-24), <tel:*4141> or <a href='tel:+49-30-19240'>+49 (030) 19240</a>";
const DIFFERENT_TITLES = [
  "anti-C",
  "anti-c",
  "2.5 mg",
  "25 mg",
  "2,5 mg",
  "2 5 mg",
  "5 mIU",
  "5 MIU",
  "10⁶ IU",
  "106 IU",
];

const RECORDS = [
  { key: "phones", value: [...PHONE_TEXTS, PHONE_LINKS].join("\n\n"), value_format: "markdown" },
  ...DIFFERENT_TITLES.map((dose) => ({ key: dose, title: `Methotrexate ${dose}`, value: "Text" })),
  ...Array.from({ length: 99 }, (_, index) => ({
    key: `warfarin/${index}`,
    title: `Warfarin ${index} mg`,
    value: "Text",
  })),
];

describe("the actions of the page", () => {
  const served = useServedPage(RECORDS);

  describeInBrowsers(
    () => served.url,
    (getReader) => {
      test("dial exactly the stored number, or nothing", async () => {
        const reader = getReader();
        await reader.openKey("phones");
        assert.deepEqual(await reader.listLinkUrls(), ["tel:116117", "tel:*4141", "tel:+49-30-19240"]);
      });

      test("neither move the list nor accept a second tap when a hit is opened", async () => {
        const reader = getReader();
        await reader.searchTitles("wafarin");
        const outcome = await reader.page.$eval("#hits button", (button) => {
          const { x, y, top } = button.getBoundingClientRect();
          button.click();
          const acceptsTap = document.elementFromPoint(x + 20, y + 20)?.closest("#hits") != null;
          return { shift: button.getBoundingClientRect().top - top, acceptsTap };
        });
        assert.deepEqual(outcome, { shift: 0, acceptsTap: false });
      });

      test("ignore the pointer after a longer message has moved the list", async () => {
        const reader = getReader();
        await reader.searchTitles("warfarin");
        await reader.waitUntil('getComputedStyle(document.body).pointerEvents !== "none"');
        const pointerEvents = await reader.page.evaluate(`new Promise((resolve) => {
          document.getElementById("alert").textContent = "A long refusal. ".repeat(20);
          new ResizeObserver(() => resolve(getComputedStyle(document.body).pointerEvents))
            .observe(document.getElementById("messages"));
        })`);
        assert.equal(pointerEvents, "none");
      });

      test("call no different titles equal", async () => {
        await getReader().searchTitles("methotrexate");
        assert.equal((await getReader().listTexts("#hits li")).length, DIFFERENT_TITLES.length);
        assert.deepEqual(await getReader().listTexts("#hits .ordinal"), []);
      });

      test("exclude the browser's translation service", async () => {
        await getReader().openKey("phones");
        assert.equal(await getReader().page.$eval("#guide-text p", (paragraph) => paragraph.translate), false);
      });
    },
  );
});
