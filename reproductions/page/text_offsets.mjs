// Measures where the page draws parts of a guide, in Chromium and Firefox at 800 px.

import { Cluster, launchBrowser, openGuide, openTab } from "./support.mjs";

/** Returns the left edge of the first occurrence of each of `texts`, in pixels. */
function measureOffsets(page, texts) {
  return page.$eval(
    "#guide-text",
    (root, searchedTexts) =>
      searchedTexts.map((text) => {
        const walker = document.createTreeWalker(root, NodeFilter.SHOW_TEXT);
        while (walker.nextNode() && !walker.currentNode.nodeValue.includes(text));
        const [node, range] = [walker.currentNode, new Range()];
        range.setStart(node, node.nodeValue.indexOf(text));
        range.setEnd(node, range.startOffset + text.length);
        return node.parentElement.closest("dd") ? null : Math.round(range.getBoundingClientRect().left);
      }),
    texts,
  );
}

/** `isWrong` gets the offsets of `texts`. A guide passes if one of them is in a labelled field. */
export async function checkOffsets(value, texts, isWrong) {
  const url = await Cluster.start([{ key: "guide", title: "Dose", value }]).servePage();
  let wrongCount = 0;
  for (const browserName of ["chromium", "firefox"]) {
    const page = await openTab(await launchBrowser(browserName), url, 800);
    await openGuide(page, "guide");
    const offsets = await measureOffsets(page, texts);
    console.log(`${browserName}: ${JSON.stringify(texts)} start at ${JSON.stringify(offsets)} px`);
    wrongCount += Number(!offsets.includes(null) && isWrong(offsets));
  }
  return { hasBug: wrongCount > 0, summary: `${wrongCount} of 2 guides draw a line below the wrong text` };
}

export const isNearerToChildren = ([dose, children, adults]) => Math.abs(dose - children) < Math.abs(dose - adults);
