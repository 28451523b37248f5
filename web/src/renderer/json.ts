// Shows JSON as labelled fields. `JSON.parse` would round numbers, reorder fields and drop repeated ones.

import { type Node as JsonNode, type ParseError, parseTree } from "jsonc-parser";
import { createElement } from "./elements.js";
import { isExternalUrl, markLink } from "./links.js";
import type { RendererMessages } from "./options.js";
import { renderText } from "./text.js";

const EMPTY_VALUE = "—";
/** Deeper content is shown as source text. */
const MAX_NESTING_DEPTH = 16;

/** Returns `undefined` unless `source` is JSON. */
export function renderJson(source: string, messages: RendererMessages): HTMLElement | undefined {
  const errors: ParseError[] = [];
  const root = parseTree(source, errors, { disallowComments: true });
  const renderValue = (node: JsonNode, depth: number): HTMLElement => {
    const children = node.children ?? [];
    if (children.length === 0 || depth > MAX_NESTING_DEPTH) return renderScalar(node, source, messages);
    if (node.type === "array") {
      const items = children.map((child) => createElement("li", {}, [renderValue(child, depth + 1)]));
      const hasGroups = children.every((child) => child.type === "object");
      return createElement("ul", { className: hasGroups ? "groups" : "" }, items);
    }
    const fields = children.map((property) => {
      const [name, value] = property.children as [JsonNode, JsonNode];
      return createElement("div", { className: value.children?.length ? "" : "field" }, [
        createElement("dt", { className: "tpir-text" }, [formatLabel(name.value)]),
        createElement("dd", {}, [renderValue(value, depth + 1)]),
      ]);
    });
    return createElement("dl", { className: "fields" }, fields);
  };
  return root && errors.length === 0 ? renderValue(root, 0) : undefined;
}

/** Splits `opening_hours` and `openingHours` into words. No letter changes its case, because `mrem` is not `Mrem`. */
function formatLabel(name: string): string {
  return name
    .replace(/\d_(?=\d)|_/g, (match) => (match === "_" ? " " : match))
    .replace(/(\p{Ll}{2})(?=\p{Lu})/gu, "$1 ");
}

function renderScalar(node: JsonNode, source: string, messages: RendererMessages): HTMLElement {
  if (node.type === "boolean") return renderText(node.value ? messages.fieldTrue : messages.fieldFalse);
  if (node.type === "null" || node.value === "" || node.children?.length === 0) return renderText(EMPTY_VALUE);
  if (node.type !== "string") return renderText(source.slice(node.offset, node.offset + node.length));
  if (/\s/.test(node.value) || !isExternalUrl(node.value)) return renderText(node.value);
  return createElement("div", {}, [markLink(createElement("a", { dir: "ltr" }, [node.value]), node.value)]);
}
