// Runs both workers' services on the test's thread, so that a test can observe their transport and their decoder.

import type { TestContext } from "node:test";
import { ResultReceiver } from "../../src/result-channel.js";
import { RpcChannel } from "../../src/rpc.js";
import type { FloorStore, LookupResult, OperationOptions, SearchOptions, SearchResults } from "../../src/types.js";
import { createDecoderHandlers, type DecoderService } from "../../src/workers/decoder-service.js";
import { type ClientSettings, NetworkService, type OperationEnd } from "../../src/workers/network-service.js";
import type { Transport } from "../../src/workers/transport.js";

/** The client has the id 1. The caller must have initialised the WebAssembly module. */
export function startWorkerServices(
  context: TestContext,
  settings: Omit<ClientSettings, "timeoutMs" | "floorLocation">,
  transport: Transport,
  decoder: DecoderService,
  floorStore?: FloorStore,
) {
  const channels = [new MessageChannel(), new MessageChannel(), new MessageChannel()] as const;
  const [applicationChannel, decoderChannel, resultChannel] = channels;
  const platform = { createFloorStore: () => floorStore ?? null, createTransport: () => transport };
  new RpcChannel(decoderChannel.port2, createDecoderHandlers(decoder, resultChannel.port2));
  const service = new NetworkService(platform, applicationChannel.port1, decoderChannel.port1);
  void service.addClient(1, { ...settings, timeoutMs: undefined, floorLocation: "platform" });
  context.after(() => {
    for (const channel of channels) channel.port1.close();
  });
  const results = new ResultReceiver(resultChannel.port1);
  let operationId = 0;
  const receiveResult = <T extends LookupResult | SearchResults>(start: () => Promise<OperationEnd>): Promise<T> => {
    const id = ++operationId;
    return results.receiveResult<T>(id, start, () => service.waitForLateResult(id));
  };
  const network = {
    getRecord: (clientId: number, key: string, minVersion: bigint, options?: OperationOptions) =>
      receiveResult<LookupResult>(() => service.getRecord(clientId, key, minVersion, { operationId, ...options })),
    searchTitles: (clientId: number, term: string, options?: SearchOptions) =>
      receiveResult<SearchResults>(() => service.searchTitles(clientId, term, { operationId, ...options })),
    closeClient: (clientId: number) => service.closeClient(clientId),
  };
  return { network, decoderPort: decoderChannel.port1, resultPort: resultChannel.port1 };
}
