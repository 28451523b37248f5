// Shows a JSON record as labelled fields. `JSON.parse` would round numbers, reorder fields and drop repeated ones.

import { type Node as JsonNode, type ParseError, parseTree } from "jsonc-parser";
import { createElement } from "../dom.js";
import { formatMessage } from "../localization.js";
import { MAX_NESTING_DEPTH, renderMarkdown, restoreParagraphs } from "./markdown.js";
import { isPhoneFieldName, linkPhoneNumbers } from "./phone.js";

const EMPTY_VALUE = "—";

/** Returns `undefined` unless `source` is a JSON object or array. */
export function renderJson(source: string): HTMLElement | undefined {
  if (!/^\s*[[{]/.test(source)) return undefined;
  const errors: ParseError[] = [];
  const root = parseTree(source, errors, { disallowComments: true });
  return root && errors.length === 0 ? renderValue(root, source, 0, "") : undefined;
}

/** `fieldName` is the name of the innermost field that contains `node`. */
function renderValue(node: JsonNode, source: string, depth: number, fieldName: string): HTMLElement {
  const children = node.children ?? [];
  if (children.length > 0 && depth <= MAX_NESTING_DEPTH) {
    if (node.type === "array") {
      const items = children.map((child) =>
        createElement("li", { dir: "auto" }, [renderValue(child, source, depth + 1, fieldName)]),
      );
      return createElement("ul", {}, items);
    }
    const fields = children.map((property) => {
      const [name, value] = property.children as [JsonNode, JsonNode];
      return createElement("div", {}, [
        createElement("dt", {}, [
          (name.value as string).replace(/\d_(?=\d)|_/g, (match) => (match === "_" ? " " : match)),
        ]),
        createElement("dd", {}, [renderValue(value, source, depth + 1, name.value)]),
      ]);
    });
    return createElement("dl", {}, fields);
  }
  if (node.type === "string" && restoreParagraphs(node.value).includes("\n")) return renderMarkdown(node.value);
  const text = formatScalar(node, source) || EMPTY_VALUE;
  return createElement("p", {}, linkPhoneNumbers(text, isPhoneFieldName(fieldName) ? "Phone: " : ""));
}

function formatScalar(node: JsonNode, source: string): string {
  if (node.type === "string") return node.value;
  if (node.type === "boolean") return formatMessage(node.value ? "fieldTrue" : "fieldFalse");
  if (node.type === "null" || node.children?.length === 0) return "";
  return source.slice(node.offset, node.offset + node.length);
}
