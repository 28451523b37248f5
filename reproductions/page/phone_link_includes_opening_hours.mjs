// Promise L8: phone numbers are linked.
//
// Digits in brackets after a phone number, such as opening hours, become part of the number that the link dials:
// "Phone: 116 117 (0-24)" calls 116117024. Cause: NUMBER_PATTERN in web/page/content/phone.ts accepts " (" between
// any two digits and ends at the closing bracket. The control writes the hours as "(all day)".

import { Cluster, IS_CONTROL, launchBrowser, openGuide, openTab, runCheck } from "./support.mjs";

const CASES = [
  ["116 117", "(0-24)"],
  ["0800 123 456", "(8-20)"],
  ["1-800-222-1222", "(711)"],
];

await runCheck(async () => {
  const records = CASES.map(([number, note], index) => ({
    key: `g${index}`,
    title: "Helpline",
    value: `Phone: ${number} ${IS_CONTROL ? "(all day)" : note}`,
  }));
  const page = await openTab(await launchBrowser(), await Cluster.start(records).servePage());
  let failureCount = 0;
  for (const [index, { key, value }] of records.entries()) {
    await openGuide(page, key);
    const url = await page.evaluate(() => {
      document.getElementById("guide-text").querySelector("a")?.click();
      return document.querySelector("#link-url").textContent;
    });
    console.log(`"${value}" links to "${url}"`);
    failureCount += Number(url !== "" && url !== `tel:${CASES[index][0].replace(/\D/g, "")}`);
  }
  return {
    hasBug: failureCount > 0,
    summary: `${failureCount} of ${CASES.length} links dial a number that the guide does not give`,
  };
});
