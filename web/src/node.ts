// The entry point for Node.js.

import { readFile } from "node:fs/promises";
import { dirname, resolve } from "node:path";
import { parse } from "smol-toml";
import { initSync } from "../wasm/tpir_wasm.js";
import { Client } from "./client.js";
import { DirectoryFloorStore } from "./directory-floor-store.js";
import { Http2Transport } from "./http2-transport.js";
import type { ClientConfig, ClientOptions } from "./types.js";

export * from "./types.js";
export { type Client, DirectoryFloorStore };

/** Reads a `client.toml` file. {@link createClient} validates the result. */
export async function loadConfig(path: string): Promise<ClientConfig> {
  const config = parse(await readFile(path, "utf8")) as unknown as ClientConfig;
  if (config.floor_file) config.floor_file = resolve(dirname(path), config.floor_file);
  return config;
}

/**
 * Creates a client that contacts each operator's `endpoints`. It keeps its floor in the directory `<floor_file>.d`,
 * or in memory if `config` has no `floor_file`.
 */
export async function createClient(config: ClientConfig, options: ClientOptions = {}): Promise<Client> {
  initSync({ module: await readFile(new URL("../wasm/tpir_wasm_bg.wasm", import.meta.url)) });
  const floorStore = config?.floor_file ? new DirectoryFloorStore(`${config.floor_file}.d`, config.table_id) : null;
  return new Client(config, options, new Http2Transport(config), floorStore);
}
