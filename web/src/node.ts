// The entry point for Node.js. It reads no file of the package, so it also runs inside an application's bundle.

import { readFile } from "node:fs/promises";
import { basename, dirname, join, resolve } from "node:path";
import { type Transferable, Worker } from "node:worker_threads";
import { parse } from "smol-toml";
import MODULE_BASE64 from "../generated/module-base64.js";
import WORKER_SOURCE from "../generated/node-worker-source.js";
import { Client } from "./client.js";
import { DirectoryFloorStore, resolveLinks } from "./floor/directory-store.js";
import type { ClientConfig, ClientOptions } from "./types.js";
import { createWorkerPairCache } from "./worker-pair.js";

export * from "./types.js";
export { type Client, DirectoryFloorStore };

const getWorkerPair = createWorkerPairCache((handleFailure) => {
  // The application's options, such as --input-type and --import, do not apply to the workers.
  const worker = new Worker(WORKER_SOURCE, { eval: true, execArgv: [], workerData: WORKER_SOURCE });
  worker.on("error", handleFailure).on("exit", handleFailure).unref();
  return {
    postMessage: (setup, transfer) => worker.postMessage(setup, transfer as unknown as Transferable[]),
    terminate: () => worker.terminate(),
  };
});

async function compileModule(): Promise<WebAssembly.Module> {
  return WebAssembly.compile(Buffer.from(MODULE_BASE64, "base64"));
}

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
  // The working directory, or a link to the floor's directory, may change before a worker opens the store.
  const path = typeof config?.floor_file === "string" && config.floor_file && resolve(config.floor_file);
  const floorFile = path && join(resolveLinks(dirname(path)), basename(path));
  return Client.open(
    () => getWorkerPair(compileModule),
    floorFile ? { ...config, floor_file: floorFile } : config,
    options,
  );
}
