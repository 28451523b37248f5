// A tap does what the page showed: it opens that hit, or dials that number.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { describeInBrowsers, useServedPage } from "./support/deployment.js";

/** A text, and what its link dials, if it may have one. */
const PHONE_TEXTS: [string, string?][] = [
  ["Phone: 116 117 (0-24)"],
  ["Phone: 116117 (all day)", "116117"],
  ["Tel: 112 113"],
  ["Tel: 112-113"],
  ["Tel: 15-18-112"],
  ["Tel: +7 (8) 495 123-45-67"],
  ["Tel: 15-17-18-112"],
  ["Tel: 112-1813"],
  ["Tel: 1813-112"],
  ["Tel: 911-555-1234"],
  ["Tel: 138-1234-5678", "13812345678"],
  ["Tel: 1800-180-1104", "18001801104"],
  ["Tel: +7 8 800 200-01-22"],
  ["Tel: +788002000122"],
  ["Tel: +7 800 200-01-22", "+78002000122"],
  ["Tel: +1 1 800 222 1222"],
  ["Tel: +370 8 612 34567"],
  ["Tel: +4402079460000"],
  ["Tel: +353 (1) 809 2166", "+35318092166"],
  ["Tel: +61 (8) 9374 4000", "+61893744000"],
  ["Tel: +39 06 305 4343", "+39063054343"],
  ["Tel: +49 (030) 19240"],
  ["Tel: +972-04-7771900"],
  ["Tel: (+86)010-12345678"],
  ["Tel: + 49 (030) 19240"],
  ["Tel: +44-0-20-7946-0000"],
  ["*In an emergency or for any poisoning you can call *1-800-222-1222"],
  ["Call 988 741741."],
  ["Tel: 000 13 11 14"],
  ["Tel: 024 061 112"],
  ["Tel: 911 555-1234"],
  ["Tel: 0800 1111 999"],
  ["Tel: +47 22 59 13 00 113"],
  ["Phone: 0800 123 456 (0-24)"],
  ["Phone: 0800 123 08-20"],
  ["Phone: 0800 1111 10 to midnight"],
  ["Phone: 0800 123 456 (24 hours)"],
  ["Phone: 0800 123 456, open 24 hours", "0800123456"],
  ["Phone: 1 (800) 222-1222.", "18002221222"],
  ["Phone: 0044 (0)20 7946 0000", "00442079460000"],
  ["Phone: +33 1 23 45 67 89", "+33123456789"],
  ["Phone: +7 495 123-45-67", "+74951234567"],
  ["Phone: 01.23.45.67.89", "0123456789"],
  ["Phone: 112. 2."],
  ["Phone: 112. Wait.", "112"],
  ["1. Phone: 555-1234\n2. Wait", "5551234"],
  ["Helpline: *4141", "*4141"],
  ["Helpline: ***4141**"],
  ["**Phone:**1-800-222-1222"],
  ["*Phone: *1-800-222-1222"],
  ["*電話：*119"],
  ["Call 911. 1-800-222-1222 for poison control"],
  ["Then call 1 800 222\n1222 for advice"],
  ["Phone: 1-800-222-1222 (711)"],
  ["Phone: 116 117 0-24"],
  ["Phone: 116 117 08-20"],
  ["Phone: 555-1234 555-5678"],
  ["Phone: 0800 123 **456**"],
  ["Phone: 0800 123\n456"],
  ["Helpline: 9.00-17.00"],
  ["Hotline: 0-24"],
  ["Call 0800 123 456 for advice", "0800123456"],
  ["Phone: 116 117 10 to midnight"],
  ["Phone: 116 117 10 to 18"],
];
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
  ...PHONE_TEXTS.map(([value], index) => ({ key: `phone/${index}`, value })),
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
        for (const [index, [text, digits]] of PHONE_TEXTS.entries()) {
          await reader.openKey(`phone/${index}`);
          const url = await reader.page.evaluate(() => {
            document.querySelector<HTMLElement>("#guide-text a")?.click();
            return document.getElementById("link-url")?.textContent;
          });
          assert.deepEqual([text, url], [text, digits ? `tel:${digits}` : ""]);
        }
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
        await getReader().openKey("phone/0");
        assert.equal(await getReader().page.$eval("#guide-text p", (paragraph) => paragraph.translate), false);
      });
    },
  );
});
