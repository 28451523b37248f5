// What a worker does with its first message.

import { initSync } from "../../wasm/tpir_wasm.js";
import { RpcChannel } from "../rpc.js";
import { createDecoderHandlers, DecoderService } from "./decoder-service.js";
import { NetworkService, type Platform } from "./network-service.js";

export type WorkerSetup = { module: WebAssembly.Module } & (
  | { role: "network"; applicationPort: MessagePort; decoderPort: MessagePort }
  | { role: "decoder"; networkPort: MessagePort; resultPort: MessagePort }
);

export function startWorker(setup: WorkerSetup, platform: Platform): void {
  const wasmExports = initSync({ module: setup.module });
  if (setup.role === "network") new NetworkService(platform, setup.applicationPort, setup.decoderPort, wasmExports);
  else new RpcChannel(setup.networkPort, createDecoderHandlers(new DecoderService(), setup.resultPort));
}
