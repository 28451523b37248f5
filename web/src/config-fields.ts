// The module reads only the fields that it knows from a JavaScript object, so it cannot reject the others itself.

import type { ClientConfig, OperatorDescriptor } from "./types.js";

const CONFIG_FIELDS: Record<keyof ClientConfig, 1> = {
  table_id: 1,
  publisher_key: 1,
  root_chain: 1,
  floor_file: 1,
  relay_urls: 1,
  relay_ca_certificate_pem: 1,
  direct_fallback: 1,
  operators: 1,
};
const OPERATOR_FIELDS: Record<keyof OperatorDescriptor, 1> = {
  id: 1,
  name: 1,
  mirror_address: 1,
  endpoints: 1,
  browser_urls: 1,
  ca_certificate_pem: 1,
};

/** Throws if `config` or one of its operators has an unknown field. The module reports values of the wrong type. */
export function rejectUnknownFields(config: ClientConfig): void {
  checkFields(config, CONFIG_FIELDS, "");
  if (!Array.isArray(config?.operators)) return;
  for (const operator of config.operators) checkFields(operator, OPERATOR_FIELDS, " in [[operators]]");
}

function checkFields(value: unknown, knownFields: object, location: string): void {
  const name = Object.keys(value ?? {}).find((field) => !Object.hasOwn(knownFields, field));
  if (name === undefined) return;
  throw new Error(`unknown field \`${name}\`${location}, expected one of ${Object.keys(knownFields).join(", ")}`);
}
