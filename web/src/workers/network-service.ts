// The network worker: runs each client's operations, and hands their key-dependent steps to the decoder worker.

import { getDecodingTimeoutRefusal, measureRoundDelayMs } from "../../wasm/tpir_wasm.js";
import { createRefusalError, RpcChannel } from "../rpc.js";
import type {
  ClientConfig,
  FloorStore,
  LookupResult,
  Operation,
  Progress,
  RootRecord,
  SearchResults,
} from "../types.js";
import { DecoderQueue, type JobOutcome } from "./decoder-queue.js";
import type { DecoderService } from "./decoder-service.js";
import { LookupDriver, type ReportBytes } from "./lookup-driver.js";
import type { Transport } from "./transport.js";

/** Decoding a small record takes microseconds after `prepareDecoder`, but one preemption can take 10 ms. */
const RECORD_TIMEOUT_MS = 15;
const PROGRESS_INTERVAL_MS = 100;

/** The methods that the network worker calls on the application's thread. */
export interface ApplicationService {
  raiseFloor(clientId: number, version: bigint): Promise<bigint>;
  addRootRecord(clientId: number, record: RootRecord): Promise<void>;
  readRootRecords(clientId: number): Promise<RootRecord[]>;
  reportProgress(operationId: number, progress: Progress): void;
  reportOutdatedConfig(clientId: number, message: string): void;
}

export interface Platform {
  createTransport(): Transport;
  createFloorStore(config: ClientConfig): FloorStore | null;
}

export interface ClientSettings {
  config: ClientConfig;
  timeoutMs: number | undefined;
  floorLocation: "platform" | "application" | "memory";
}

export interface OperationSettings {
  /** Present if the application listens for progress. */
  operationId?: number | undefined;
  acceptsLateResult?: boolean | undefined;
  preparesGet?: boolean | undefined;
}

export class NetworkService {
  readonly #platform: Platform;
  readonly #application: RpcChannel<ApplicationService>;
  readonly #decoder: RpcChannel<DecoderService>;
  readonly #drivers = new Map<number, LookupDriver>();
  readonly #decoderQueue = new DecoderQueue();
  #lastSearchId = 0;

  constructor(platform: Platform, applicationPort: MessagePort, decoderPort: MessagePort) {
    this.#platform = platform;
    this.#application = new RpcChannel(applicationPort, this);
    this.#decoder = new RpcChannel(decoderPort);
  }

  addClient(clientId: number, { config, timeoutMs, floorLocation }: ClientSettings): void {
    const createFloorStore = (): FloorStore | null => {
      if (floorLocation === "memory") return null;
      if (floorLocation === "platform") return this.#platform.createFloorStore(config);
      return {
        raiseVersion: (version) => this.#application.callMethod("raiseFloor", clientId, version),
        addRootRecord: (record) => this.#application.callMethod("addRootRecord", clientId, record),
        readRootRecords: () => this.#application.callMethod("readRootRecords", clientId),
      };
    };
    const reportOutdatedConfig = (message: string): void => {
      // An error in the application's listener does not fail a lookup.
      this.#application.callMethod("reportOutdatedConfig", clientId, message).catch(() => {});
    };
    const transport = this.#platform.createTransport();
    this.#drivers.set(clientId, new LookupDriver(config, timeoutMs, transport, createFloorStore, reportOutdatedConfig));
  }

  removeClient(clientId: number): void {
    this.#drivers.delete(clientId);
  }

  async closeClient(clientId: number): Promise<void> {
    await this.#getDriver(clientId).close();
    this.removeClient(clientId);
  }

  waitForCloseTime(clientId: number): Promise<void> {
    return this.#getDriver(clientId).waitForCloseTime();
  }

  prepareClient(clientId: number, operation?: Operation): Promise<void> {
    const driver = this.#getDriver(clientId);
    return driver.trackTask(driver.prepare(operation));
  }

  getRecord(
    clientId: number,
    key: string,
    minVersion: bigint,
    settings: OperationSettings = {},
  ): Promise<LookupResult> {
    const driver = this.#getDriver(clientId);
    const lookup = driver.runPlanner(
      (session) => session.startLookup(new TextEncoder().encode(key), minVersion, performance.now()),
      this.#createProgressReporter(settings.operationId),
      async (step, planner) => {
        if (step.kind !== "findRecord") throw new Error(`a lookup has no step ${step.kind}`);
        const outcome = await this.#decoderQueue.runJob({
          delayMs: (settings.acceptsLateResult ? 0 : RECORD_TIMEOUT_MS) + step.decodingDelayMs,
          prepare: () => this.#decoder.callMethod("prepareDecoder", step.row),
          run: () => this.#decoder.callMethod("decodeRecord", step.row),
        });
        return planner.repeatIfOvertaken(step.version) ? undefined : outcome;
      },
    );
    return driver.trackTask(lookup).then((outcome) => takeResult(outcome, settings));
  }

  searchTitles(clientId: number, term: string, settings: OperationSettings = {}): Promise<SearchResults> {
    const driver = this.#getDriver(clientId);
    let roundDelayMs: number | undefined;
    const runJob = <T>(publicPage: Uint8Array, run: (searchId: number) => Promise<T>): Promise<JobOutcome<T>> => {
      const searchId = ++this.#lastSearchId;
      // On this thread, because the decoder may be busy with a late job. The workload is the same for every term.
      roundDelayMs ??= measureRoundDelayMs();
      const prepare = (): Promise<void> => this.#decoder.callMethod("prepareSearch", searchId, publicPage);
      return this.#decoderQueue.runJob({ delayMs: roundDelayMs, prepare, run: () => run(searchId) });
    };
    const search = driver.runPlanner(
      (session) => session.startSearch(performance.now()),
      this.#createProgressReporter(settings.operationId),
      async (step, planner) => {
        if (step.kind === "findRecord") throw new Error(`a search has no step ${step.kind}`);
        if (step.kind === "rankTitles") {
          // The next call of `get` reports any error of its preparation.
          if (settings.preparesGet) driver.trackTask(driver.prepare("get")).catch(() => {});
          return runJob(step.publicPage, (id) => this.#decoder.callMethod("rankTitles", id, term, step.rows));
        }
        const { isLate, output } = await runJob(step.publicPage, (id) =>
          this.#decoder.callMethod("chooseKeys", id, term),
        );
        // The ranking reports a malformed page.
        planner.handleKeys(await (isLate ? undefined : output.catch(() => undefined)), performance.now());
        return undefined;
      },
    );
    return driver.trackTask(search).then((outcome) => takeResult(outcome, settings));
  }

  #createProgressReporter(operationId: number | undefined): ReportBytes {
    let receivedByteCount = 0;
    let reportedAtMs = -Infinity;
    return (byteCount) => {
      receivedByteCount += byteCount;
      if (operationId === undefined || performance.now() < reportedAtMs + PROGRESS_INTERVAL_MS) return;
      reportedAtMs = performance.now();
      // An error in the application's listener does not fail the lookup.
      this.#application.callMethod("reportProgress", operationId, { receivedByteCount }).catch(() => {});
    };
  }

  #getDriver(clientId: number): LookupDriver {
    const driver = this.#drivers.get(clientId);
    if (!driver) throw new Error("the client is closed");
    return driver;
  }
}

function takeResult<T>({ isLate, output }: JobOutcome<T>, { acceptsLateResult }: OperationSettings): Promise<T> {
  if (isLate && !acceptsLateResult) throw createRefusalError(getDecodingTimeoutRefusal());
  return output;
}
