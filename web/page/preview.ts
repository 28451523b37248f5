// The script of `tpir preview`, which puts a file's record in the page in place of the client's configuration.

import * as renderer from "../src/renderer/index.js";
import { getElement, readMetaJson } from "./dom.js";
import { drawGuide } from "./guide-view.js";
import { formatMessage } from "./localization.js";

const { key, valueBase64, ...fields } = readMetaJson<
  Omit<renderer.RenderableRecord, "value"> & { key: string; valueBase64: string }
>("config");
const record = { ...fields, value: Uint8Array.from(atob(valueBase64), (character) => character.charCodeAt(0)) };

getElement("search-view").hidden = true;
getElement("guide").hidden = false;
for (const button of document.querySelectorAll(".back")) button.remove();
drawGuide({ key, record, notice: formatMessage("preview") }, renderer, (linkedKey) => {
  alert(`${formatMessage("keyLabel")}: ${linkedKey}`);
});
for (const id of ["clear", "share"]) getElement(id).hidden = true;

// The author is told which CSS has caused the frames.
const framedElements = document.querySelectorAll<HTMLElement>('[data-unstyled]:not([data-unstyled=""])');
const unsupportedStyles = new Set(Array.from(framedElements, ({ dataset }) => dataset.unstyled));
for (const style of unsupportedStyles) {
  const code = Object.assign(document.createElement("code"), { textContent: style });
  document.querySelector(".style-notice")?.append(document.createElement("br"), code);
}
