// The network worker: runs each client's operations, and hands verified rows to the decoder worker.
//
// It collects the decoder's output a fixed time after it handed over the rows. The next round, and
// whatever the application does with a result, therefore start at a time that does not show how long decoding took.

import { Search, VersionPin } from "../../wasm/tpir_wasm.js";
import { RpcChannel } from "../rpc.js";
import {
  type ClientConfig,
  type FloorStore,
  type LookupResult,
  type Operation,
  type Progress,
  RefusalError,
  type RootRecord,
  type SearchResults,
} from "../types.js";
import type { DecoderService } from "./decoder-service.js";
import { LookupDriver, type ReportBytes } from "./lookup-driver.js";
import type { Transport } from "./transport.js";

/** Hides the decoding of one small record, which takes microseconds after `prepareDecoder`. */
const RECORD_DELAY_MS = 5;
const PROGRESS_INTERVAL_MS = 100;

/** The methods that the network worker calls on the application's thread. */
export interface ApplicationService {
  raiseFloor(clientId: number, version: bigint): Promise<bigint>;
  addRootRecord(clientId: number, record: RootRecord): Promise<void>;
  readRootRecords(clientId: number): Promise<RootRecord[]>;
  reportProgress(operationId: number, progress: Progress): void;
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

export class NetworkService {
  readonly #platform: Platform;
  readonly #application: RpcChannel<ApplicationService>;
  readonly #decoder: RpcChannel<DecoderService>;
  readonly #drivers = new Map<number, LookupDriver>();
  readonly #decoderPreparations = new WeakMap<LookupDriver, Promise<void>>();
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
    const transport = this.#platform.createTransport();
    this.#drivers.set(clientId, new LookupDriver(config, timeoutMs, transport, createFloorStore));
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

  getRecord(clientId: number, operationId: number | undefined, key: string, minVersion: bigint): Promise<LookupResult> {
    const driver = this.#getDriver(clientId);
    const keyBytes = new TextEncoder().encode(key);
    const pendingRow = driver.fetchRow(keyBytes, minVersion, this.#createProgressReporter(operationId));
    return driver.trackTask(pendingRow.then((row) => this.#decodeRecord(driver, row)));
  }

  searchTitles(
    clientId: number,
    operationId: number | undefined,
    term: string,
    preparesGet = false,
  ): Promise<SearchResults> {
    const driver = this.#getDriver(clientId);
    return driver.trackTask(this.#runSearch(driver, term, preparesGet, this.#createProgressReporter(operationId)));
  }

  /** The preparation, the timers and the decoder all finish in order, so results keep the order of their versions. */
  async #decodeRecord(driver: LookupDriver, row: Uint8Array): Promise<LookupResult> {
    const preparation = this.#decoderPreparations.get(driver) ?? this.#decoder.callMethod("prepareDecoder", row);
    this.#decoderPreparations.set(driver, preparation);
    await preparation;
    return this.#decoder.callMethodWithDelay(RECORD_DELAY_MS + driver.decodingDelayMs, "decodeRecord", row);
  }

  /** Restarts the search whenever its version expires. The pin bounds the restarts. */
  async #runSearch(
    driver: LookupDriver,
    term: string,
    preparesGet: boolean,
    reportBytes: ReportBytes,
  ): Promise<SearchResults> {
    const pin = new VersionPin();
    try {
      for (; ; pin.renew()) {
        const results = await this.#runRounds(driver, term, preparesGet, pin, reportBytes);
        if (results) return results;
      }
    } finally {
      pin.free();
    }
  }

  /** Returns `undefined` if the pinned version expired. */
  async #runRounds(
    driver: LookupDriver,
    term: string,
    preparesGet: boolean,
    pin: VersionPin,
    reportBytes: ReportBytes,
  ): Promise<SearchResults | undefined> {
    const searchId = ++this.#lastSearchId;
    const pendingDelayMs = this.#decoder.callMethod("startSearch", searchId, term);
    // A refusal of the first round can precede the `await` of this promise.
    pendingDelayMs.catch(() => {});
    try {
      for (let keys = Search.listFirstKeys(), isLastRound = false; ; isLastRound = true) {
        const outcomes = await Promise.allSettled(keys.map((key) => driver.fetchPinnedRow(key, pin, reportBytes)));
        const errors: unknown[] = outcomes.flatMap((outcome) =>
          outcome.status === "rejected" ? [outcome.reason] : [],
        );
        if (errors.some(isVersionExpiry)) return undefined;
        if (errors.length > 0) throw errors[0];
        const rows = outcomes.flatMap((outcome) => (outcome.status === "fulfilled" ? [outcome.value] : []));
        // The next call of `get` reports any error of its preparation.
        if (isLastRound && preparesGet) driver.trackTask(driver.prepare("get")).catch(() => {});
        const step = await this.#decoder.callMethodWithDelay(await pendingDelayMs, "advanceSearch", searchId, rows);
        if (step.kind === "done") return step.results;
        keys = step.keys;
      }
    } finally {
      void this.#decoder.callMethod("removeSearch", searchId);
    }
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

function isVersionExpiry(error: unknown): boolean {
  return error instanceof RefusalError && (error.code as string) === "version_expired";
}
