// The network worker: runs each client's operations, and hands their key-dependent steps to the decoder worker.

import { getDecodingTimeoutRefusal, type Refusal } from "../../wasm/tpir_wasm.js";
import { RpcChannel } from "../rpc.js";
import type {
  ClientConfig,
  FloorStore,
  Operation,
  PrefetchedView,
  Progress,
  RootRecord,
  SearchFilter,
} from "../types.js";
import { type BlockThread, DecoderQueue, type Job, type JobOutcome } from "./decoder-queue.js";
import type { DecoderHandlers } from "./decoder-service.js";
import { DeferredCodeLoader } from "./deferred-code.js";
import { measureAllowanceMs } from "./device-allowance.js";
import { LateResults } from "./late-results.js";
import { LookupDriver, type OperationHandle } from "./lookup-driver.js";
import { LookupPreparation } from "./lookup-preparation.js";
import { measureRoundDelayMs } from "./search-bindings.js";
import { SearchModuleLoader, warmUpSearchCode } from "./search-module.js";
import type { StallMonitor } from "./stall-monitor.js";
import { type SessionState, StoredState } from "./stored-state.js";
import type { Transport } from "./transport.js";

/** Decoding a small record takes microseconds after `prepareDecoder`, but one preemption can take 10 ms. */
const RECORD_TIMEOUT_MS = 15;
/** The CPU time of a small record's messages and decoding. */
const RECORD_COST_MS = 0.5;
/** The costliest term takes about a quarter of the round delay. */
const SEARCH_COST_FRACTION = 1 / 3;
/** A visit's first ranking runs code that the host has not yet optimised. */
const RANKING_ALLOWANCE_FACTOR = 3;
const PROGRESS_INTERVAL_MS = 100;

/** The methods that the network worker calls on the application's thread. */
export interface ApplicationService {
  raiseFloor(clientId: number, version: bigint): Promise<bigint>;
  addRootRecord(clientId: number, record: RootRecord): Promise<void>;
  readRootRecords(clientId: number): Promise<RootRecord[]>;
  exchangeReservations(clientId: number, name: string, bytes: Uint8Array | undefined): Promise<Uint8Array[]>;
  reportProgress(operationId: number, progress: Progress): void;
  reportOutdatedConfig(clientId: number, message: string): void;
  reportState(clientId: number, addition: SessionState): void;
}

export interface Platform {
  createTransport(config: ClientConfig): Transport;
  createFloorStore(config: ClientConfig): FloorStore | null;
  /** Absent in a browser, which also delays timers to save power. */
  stallMonitor?: StallMonitor;
  /** Present if the decoder shares this thread's core, so that its work would show in the time of any reply to a server. */
  blockThread?: BlockThread | undefined;
}

export interface ClientSettings {
  config: ClientConfig;
  timeoutMs: number | undefined;
  clockOffsetMs?: number | undefined;
  floorLocation: "platform" | "application" | "memory";
  /** Whether the application's store has `exchangeReservations`. */
  exchangesReservations?: boolean;
  /** What the client learned in a worker that has failed. */
  previousState?: SessionState;
  /** These are as in `ClientOptions`. */
  sendsMasksEarly?: boolean | undefined;
  hasDeviceAllowance?: boolean | undefined;
  deferredCodeUrl?: string | undefined;
  searchModuleUrl?: string | undefined;
}

export interface OperationSettings {
  operationId: number;
  reportsProgress?: boolean | undefined;
  acceptsLateResult?: boolean | undefined;
  decodingAllowanceMs?: number | undefined;
  preparesGet?: boolean | undefined;
  filter?: SearchFilter | undefined;
}

/** The id of the job whose result the application may see, or the refusal of a result that `waitForLateResult` can still give. */
export type OperationEnd = number | Refusal;

export class NetworkService {
  readonly #platform: Platform;
  readonly #application: RpcChannel<ApplicationService>;
  readonly #decoder: RpcChannel<DecoderHandlers>;
  readonly #drivers = new Map<number, LookupDriver>();
  readonly #decoderQueue: DecoderQueue;
  readonly #lateResults = new LateResults();
  readonly #settings = new WeakMap<LookupDriver, ClientSettings>();
  readonly #wasmExports: object;
  #deferredCode: DeferredCodeLoader | undefined;
  #searchModule: SearchModuleLoader | undefined;
  #lastJobId = 0;
  /** The lookups and searches of all clients so far. */
  #startCount = 0;
  #runningCount = 0;
  /** Whether the application may be drawing a result of this worker. */
  #hasReturnedResult = false;

  constructor(platform: Platform, applicationPort: MessagePort, decoderPort: MessagePort, wasmExports: object = {}) {
    this.#wasmExports = wasmExports;
    this.#platform = platform;
    this.#decoderQueue = new DecoderQueue(platform.blockThread);
    this.#application = new RpcChannel(applicationPort, this);
    this.#decoder = new RpcChannel(decoderPort);
  }

  async addClient(clientId: number, settings: ClientSettings): Promise<void> {
    const { config, timeoutMs, clockOffsetMs, floorLocation, exchangesReservations, previousState } = settings;
    const createFloorStore = (): FloorStore | null => {
      if (floorLocation === "memory") return null;
      if (floorLocation === "platform") return this.#platform.createFloorStore(config);
      return {
        raiseVersion: (version) => this.#application.callMethod("raiseFloor", clientId, version),
        addRootRecord: (record) => this.#application.callMethod("addRootRecord", clientId, record),
        readRootRecords: () => this.#application.callMethod("readRootRecords", clientId),
        ...(exchangesReservations && {
          exchangeReservations: (name, bytes) =>
            this.#application.callMethod("exchangeReservations", clientId, name, bytes),
        }),
      };
    };
    const reportOutdatedConfig = (message: string): void => {
      // An error in the application's listener does not fail a lookup.
      this.#application.callMethod("reportOutdatedConfig", clientId, message).catch(() => {});
    };
    const reportState = (addition: SessionState): void => {
      this.#application.callMethod("reportState", clientId, addition).catch(() => {});
    };
    if (settings.deferredCodeUrl)
      this.#deferredCode ??= new DeferredCodeLoader(settings.deferredCodeUrl, this.#wasmExports);
    const driver = new LookupDriver(
      config,
      timeoutMs,
      this.#platform.createTransport(config),
      (session) =>
        new StoredState(session, createFloorStore(), floorLocation === "application", previousState, reportState),
      reportOutdatedConfig,
      clockOffsetMs,
      () => (this.#hasReturnedResult ? this.#deferredCode?.loadCode() : undefined),
    );
    this.#drivers.set(clientId, driver);
    this.#settings.set(driver, settings);
    if (settings.searchModuleUrl) {
      // The decoder may be busy with a late job, so nothing waits for it. A search's job reports its failure.
      this.#searchModule ??= new SearchModuleLoader(settings.searchModuleUrl, (module) => {
        this.#decoder.callMethod("loadSearchModule", module).catch(() => {});
      });
    }
    await driver.waitForStoredState();
  }

  importView(clientId: number, view: PrefetchedView): void {
    this.#getDriver(clientId).importView(view);
  }

  setClockOffset(clientId: number, offsetMs: number): void {
    this.#getDriver(clientId).setClockOffset(offsetMs);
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

  async prepareClient(clientId: number, operation?: Operation): Promise<void> {
    const [driver, startCount] = [this.#getDriver(clientId), this.#startCount];
    const deferredCode = this.#deferredCode?.loadCode();
    // The next search reports a failure.
    if (operation !== "get") this.#searchModule?.loadModule().then(warmUpSearchCode, () => {});
    // The next operation loads it again, and reports a failure.
    if (deferredCode && (await deferredCode.catch(() => "failed"))) return;
    await driver.prepare(operation);
    // Another operation may have made the masks needless, and its work on a key could delay them.
    if (!this.#settings.get(driver)?.sendsMasksEarly || startCount !== this.#startCount) return;
    if (operation !== "search") driver.prepareQuery("get");
    // With this metadata, the masks of the lookup after the search can follow its queries at once.
    if (operation !== "get" && driver.prepareQuery("search")) driver.prepare("get").catch(() => {});
  }

  async getRecord(
    clientId: number,
    key: string,
    minVersion: bigint,
    settings: OperationSettings,
  ): Promise<OperationEnd> {
    // The direct path is in the deferred code. A lookup that lacks that code may download it synchronously, which
    // Firefox does on the application's thread, so no result may be drawn while such a lookup runs.
    const hasRelays = this.#settings.get(this.#getDriver(clientId))?.config.relay_urls?.length;
    if (this.#deferredCode && (!hasRelays || this.#hasReturnedResult || this.#runningCount > 0)) {
      await this.#deferredCode.loadCode();
    }
    // The encoder would replace a lone surrogate, and so name another record. The empty key is refused as invalid.
    const keyBytes = new TextEncoder().encode(/\p{Surrogate}/u.test(key) ? "" : key);
    return this.#runOperation(clientId, settings, {
      startPlanner: (session) => session.startLookup(keyBytes, minVersion, performance.now()),
      runDecoderStep: (step) => {
        if (step.kind !== "findRecord") throw new Error(`a lookup has no step ${step.kind}`);
        // The link is free now, and nothing has depended on the key yet.
        this.#deferredCode?.loadCode().catch(() => {});
        this.#searchModule?.loadModule().catch(() => {});
        const id = { operationId: settings.operationId, jobId: ++this.#lastJobId };
        return this.#runJob(clientId, settings, {
          delayMs: (settings.acceptsLateResult ? 0 : RECORD_TIMEOUT_MS) + step.decodingDelayMs,
          costMs: RECORD_COST_MS + step.decodingDelayMs / 2,
          prepare: () => this.#decoder.callMethod("prepareDecoder", step.row),
          run: () => this.#decoder.callMethod("sendRecord", id, step.row).then(() => id.jobId),
        });
      },
    });
  }

  async searchTitles(clientId: number, term: string, settings: OperationSettings): Promise<OperationEnd> {
    if (this.#searchModule) await Promise.all([this.#deferredCode?.loadCode(), this.#searchModule.loadModule()]);
    const driver = this.#getDriver(clientId);
    const { sendsMasksEarly, config } = this.#settings.get(driver) ?? {};
    const sendsMasks = Boolean(sendsMasksEarly && config?.relay_urls?.length);
    let roundDelayMs: number | undefined;
    let preparation: LookupPreparation | undefined;
    const startPreparation = (): void => {
      if (settings.preparesGet) preparation ??= new LookupPreparation(driver, sendsMasks);
    };
    const runJob = <T>(
      publicPage: Uint8Array,
      allowanceFactor: number,
      run: (jobId: number) => Promise<T>,
    ): Promise<JobOutcome<T>> => {
      const jobId = ++this.#lastJobId;
      // On this thread, because the decoder may be busy with a late job. The workload is the same for every term.
      roundDelayMs ??= measureRoundDelayMs();
      return this.#runJob(
        clientId,
        settings,
        {
          delayMs: roundDelayMs,
          costMs: roundDelayMs * SEARCH_COST_FRACTION,
          prepare: () => this.#decoder.callMethod("prepareSearch", jobId, publicPage),
          run: () => run(jobId),
        },
        allowanceFactor,
      );
    };
    return this.#runOperation(clientId, settings, {
      startPlanner: (session) => session.startSearch(performance.now()),
      runDecoderStep: async (step, planner) => {
        if (step.kind === "findRecord") throw new Error(`a search has no step ${step.kind}`);
        if (step.kind === "rankTitles") startPreparation();
        await preparation?.waitForDeparture();
        if (step.kind === "rankTitles") {
          return runJob(step.publicPage, RANKING_ALLOWANCE_FACTOR, (jobId) => {
            const id = { operationId: settings.operationId, jobId };
            return this.#decoder.callMethod("sendRanking", id, term, step.rows, settings.filter).then(() => jobId);
          });
        }
        const { isLate, output } = await runJob(step.publicPage, 1, (id) =>
          this.#decoder.callMethod("chooseKeys", id, term),
        );
        // The ranking reports a malformed page.
        planner.handleKeys(await (isLate ? undefined : output.catch(() => undefined)), performance.now());
        // The uplink is idle while the search awaits its rows.
        if (sendsMasks) startPreparation();
        return undefined;
      },
    });
  }

  /** Returns the id of the job whose result the application may see. */
  waitForLateResult(operationId: number): Promise<number> {
    return this.#lateResults.waitForJob(operationId);
  }

  async #runOperation(
    clientId: number,
    settings: OperationSettings,
    steps: Pick<OperationHandle<number>, "startPlanner" | "runDecoderStep">,
  ): Promise<OperationEnd> {
    const acceptsLateResult = settings.acceptsLateResult ?? false;
    const reportBytes = this.#createProgressReporter(settings);
    this.#startCount++;
    const driver = this.#getDriver(clientId);
    this.#runningCount++;
    const operation = driver
      .runOperation({ ...steps, acceptsLateResult, reportBytes })
      .finally(() => this.#runningCount--);
    const { isLate, output, ...state } = await (this.#platform.stallMonitor?.sampleDuring(operation) ?? operation);
    this.#hasReturnedResult = true;
    if (!isLate || acceptsLateResult) return output;
    this.#lateResults.addJob(settings.operationId, output, () => driver.isResultCurrent(state));
    return getDecodingTimeoutRefusal();
  }

  #runJob<T>(
    clientId: number,
    settings: OperationSettings,
    job: Omit<Job<T>, "allowanceMs">,
    allowanceFactor = 1,
  ): Promise<JobOutcome<T>> {
    const driver = this.#drivers.get(clientId);
    const stallMonitor = driver?.isFloorContended() ? undefined : this.#platform.stallMonitor;
    const stallAllowanceMs = stallMonitor?.estimateAllowanceMs(job.delayMs) ?? 0;
    const deviceAllowanceMs =
      driver && this.#settings.get(driver)?.hasDeviceAllowance ? measureAllowanceMs(allowanceFactor) : 0;
    const allowanceMs = stallAllowanceMs + deviceAllowanceMs + (settings.decodingAllowanceMs ?? 0);
    return this.#decoderQueue.runJob({ ...job, allowanceMs, isConcurrent: this.#runningCount > 1 });
  }

  #createProgressReporter({ operationId, reportsProgress }: OperationSettings): (byteCount: number) => void {
    let receivedByteCount = 0;
    let reportedAtMs = -Infinity;
    return (byteCount) => {
      receivedByteCount += byteCount;
      if (!reportsProgress || byteCount === 0 || performance.now() < reportedAtMs + PROGRESS_INTERVAL_MS) return;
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
