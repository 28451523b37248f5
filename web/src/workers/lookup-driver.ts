// Drives the WebAssembly state machine, which makes every decision, with a platform's network, clock and storage.

import { type Exchange, type ExchangeEvent, type Planner, type PlannerStep, Session } from "../../wasm/tpir_wasm.js";
import { createRefusalError } from "../rpc.js";
import type { ClientConfig, Operation, PrefetchedView } from "../types.js";
import { ActivityTracker } from "./activity-tracker.js";
import type { JobOutcome } from "./decoder-queue.js";
import { Semaphore } from "./semaphore.js";
import { START_REPLY_COUNT, StartLimiter } from "./start-limiter.js";
import { limitStorageTime, type StoredState } from "./stored-state.js";
import { clampTimeout, sleep, TIMER_ERROR_MS } from "./timers.js";
import { sendRequest, type Transport } from "./transport.js";

/** Further operations wait without shares or requests, and the wait counts towards their timeout. */
const MAX_CONCURRENT_OPERATION_COUNT = 1024;

/** Receives 0 when a reply starts, and then the length of each chunk. */
type ReportBytes = (byteCount: number) => void;

/** A request for which no operation waits. Neither promise rejects. */
interface StartedRequest {
  /** Resolves when the reply starts, or when the request ends without one. */
  departure: Promise<void>;
  end: Promise<void>;
}

/** One lookup or search. */
export interface OperationHandle<T> {
  acceptsLateResult: boolean;
  startPlanner(session: Session): Planner;
  /** Performs a step that depends on a key. Returns an outcome if the step yields the operation's result. */
  runDecoderStep(
    step: Extract<PlannerStep, { kind: "findRecord" | "chooseKeys" | "rankTitles" }>,
    planner: Planner,
  ): Promise<JobOutcome<T> | undefined>;
  reportBytes: ReportBytes;
}

/** What the client knew when a result passed its last check. */
export interface ResultState {
  version: bigint;
  trustRevision: number;
}

export type OperationOutcome<T> = JobOutcome<T> & ResultState;

/** The network state of one client. */
export class LookupDriver {
  readonly #session: Session;
  readonly #transport: Transport;
  readonly #storedState: StoredState;
  readonly #abortControllers = new Map<Exchange, AbortController>();
  /** The outstanding requests for which no operation waits. */
  readonly #preparatoryExchanges = new Set<Exchange>();
  /** Absent once it has been called. */
  #reportOutdatedConfig: ((message: string) => void) | undefined;
  readonly #activity: ActivityTracker;
  readonly #operationPermits = new Semaphore(MAX_CONCURRENT_OPERATION_COUNT);
  /** Absent in Node.js, where `#operationPermits` starts one operation in each turn of the event loop. */
  readonly #startLimiter = typeof setImmediate === "function" ? undefined : new StartLimiter();
  /** Returns a promise if a reply must wait for code that the session may need for it. */
  readonly #waitForCode: (() => Promise<void> | undefined) | undefined;
  #isClosed = false;

  /** Calls `createStoredState` once `config` has been validated. */
  constructor(
    config: ClientConfig,
    timeoutMs: number | undefined,
    transport: Transport,
    createStoredState: (session: Session) => StoredState,
    reportOutdatedConfig: (message: string) => void,
    clockOffsetMs?: number,
    waitForCode?: () => Promise<void> | undefined,
  ) {
    this.#waitForCode = waitForCode;
    this.#session = new Session(config, transport.usesBrowserUrls, timeoutMs, clockOffsetMs);
    this.#transport = transport;
    this.#storedState = createStoredState(this.#session);
    this.#reportOutdatedConfig = reportOutdatedConfig;
    // A browser closes its connections by itself.
    this.#activity = new ActivityTracker(this.#session.getTimeoutMs(), transport.close !== undefined);
  }

  /**
   * Precedes the first operation, whose requests would otherwise wait for the application's thread or libuv's thread
   * pool. That operation reports any error.
   */
  async waitForStoredState(): Promise<void> {
    await limitStorageTime(this.#storedState.loadState(), 0).catch(() => {});
  }

  setClockOffset(offsetMs: number): void {
    this.#session.setClockOffsetMs(offsetMs);
  }

  importView(view: PrefetchedView): void {
    if ("body" in view) this.#session.importView(view.relayUrl, view.body, view.latencyMs, performance.now());
    else this.#session.importRateLimit(view.relayUrl, view.retryAfter, performance.now());
  }

  /** Returns whether it has sent three masks, for which the session must have a recent view and the metadata. */
  prepareQuery(operation: Operation): boolean {
    const exchange = this.#isClosed ? undefined : this.#session.prepareQuery(operation === "search", performance.now());
    if (exchange) this.#startRequest(exchange);
    return exchange !== undefined;
  }

  /**
   * Sends the requests that a lookup needs first, and then its three early masks if `sendsMasks`. Resolves once each has
   * the start of its reply or has ended. `signal` cancels them, and prevents further ones.
   */
  async prepareLookup(sendsMasks: boolean, signal: AbortSignal): Promise<void> {
    const preparation = this.#session.startPreparation("get");
    const isCancelled = (): boolean => signal.aborted || this.#isClosed;
    const runRound = async (stage: keyof StartedRequest): Promise<boolean> => {
      const exchanges = isCancelled() ? [] : preparation.startRound(performance.now());
      await Promise.all(exchanges.map((exchange) => this.#startRequest(exchange, signal)[stage]));
      return exchanges.length > 0;
    };
    try {
      if (!sendsMasks) return void (await runRound("departure"));
      while (await runRound("end"));
    } finally {
      preparation.free();
    }
    // The masks go behind any query of the current turn of the event loop.
    await sleep(0);
    const exchange = isCancelled() ? undefined : this.#session.prepareQuery(false, performance.now());
    if (exchange) await this.#startRequest(exchange, signal).departure;
  }

  async prepare(operation?: Operation): Promise<void> {
    const preparation = this.#session.startPreparation(operation);
    const endTask = this.#activity.beginTask();
    try {
      // The next lookup reports an error.
      const isLoaded = await this.#loadState().then(
        () => true,
        () => false,
      );
      const startRound = (): Promise<ExchangeEvent>[] =>
        (isLoaded && !this.#isClosed ? preparation.startRound(performance.now()) : []).map((exchange) =>
          this.#activity.trackRequest(this.#runExchange(exchange)),
        );
      let events: Promise<ExchangeEvent>[];
      try {
        events = startRound();
      } finally {
        endTask();
      }
      for (; events.length > 0; events = startRound()) {
        await Promise.all(events.map(async (event) => (await event).free()));
      }
    } finally {
      preparation.free();
    }
  }

  /** Returns the outcome of the last decoder step, once the floor has been raised to its version. */
  async runOperation<T>(operation: OperationHandle<T>): Promise<OperationOutcome<T>> {
    let endTask = this.#activity.beginTask();
    const endExchange = this.#storedState.startExchange();
    try {
      const refresh = limitStorageTime(
        this.#storedState.refreshState(),
        performance.now() + this.#session.getTimeoutMs(),
      );
      // An operation that is refused earlier does not await it.
      refresh.catch(() => {});
      await (this.#storedState.isOnApplicationThread ? this.#loadState() : refresh);
      if (this.#session.getTrustRevision() > 0) this.#applyTrust();
      return await this.#runPlanner(operation, refresh, async (output) => {
        // No close waits for late work.
        endTask();
        await Promise.allSettled([output]);
        endTask = this.#activity.beginTask();
      });
    } finally {
      endExchange();
      endTask();
    }
  }

  /** Reads the store again, and returns whether a result may still be returned. It makes no request. */
  async isResultCurrent({ version, trustRevision }: ResultState): Promise<boolean> {
    const refresh = this.#storedState.refreshState().then(() => this.#storedState.persistFloor(version));
    await limitStorageTime(refresh, performance.now() + this.#session.getTimeoutMs());
    return this.#session.getFloor() <= version && this.#session.getTrustRevision() === trustRevision;
  }

  /** Another process or tab would overtake every result that waits for a lengthened deadline. */
  isFloorContended(): boolean {
    return this.#session.isFloorContended(performance.now());
  }

  waitForCloseTime(): Promise<void> {
    return this.#activity.waitForCloseTime();
  }

  async close(): Promise<void> {
    await this.waitForCloseTime();
    this.#isClosed = true;
    this.#transport.close?.();
    for (const controller of this.#abortControllers.values()) controller.abort();
  }

  #loadState(): Promise<void> {
    return limitStorageTime(this.#storedState.loadState(), performance.now() + this.#session.getTimeoutMs());
  }

  /** No version is persisted or returned before `refresh` has imported the root records of the store's other clients. */
  async #runPlanner<T>(
    { acceptsLateResult, startPlanner, runDecoderStep, reportBytes }: OperationHandle<T>,
    refresh: Promise<void>,
    waitForLateOutput: (output: Promise<T>) => Promise<void>,
  ): Promise<OperationOutcome<T>> {
    const planner = startPlanner(this.#session);
    let outcome: JobOutcome<T> | undefined;
    let version = 0n;
    let notifyReply: (() => void) | undefined;
    let isDone = false;
    let replyCount = 0;
    const exchanges: Exchange[] = [];
    const handleEvent = (event: ExchangeEvent): void => {
      if (isDone) event.free();
      else planner.handleEvent(event);
      if (++replyCount === START_REPLY_COUNT) endStart?.();
      notifyReply?.();
    };
    // Without a permit the deadline has passed, so the first poll refuses the operation.
    const getTimeoutMs = (): number => planner.getDeadlineMs() + TIMER_ERROR_MS - performance.now();
    const hasPermit = await this.#operationPermits.acquirePermit(getTimeoutMs());
    const endStart = await this.#startLimiter?.beginStart(getTimeoutMs());
    try {
      for (;;) {
        const step = planner.poll(performance.now());
        switch (step.kind) {
          case "send": {
            if (this.#isClosed) throw new Error("the client is closed");
            // The operation may have left the relay at which a preparation is waiting.
            this.#cancelForbiddenRequests(this.#preparatoryExchanges);
            const exchange = planner.takeExchange();
            if (this.#transport.usesBrowserUrls) exchanges.push(exchange);
            void this.#activity.trackRequest(this.#runExchange(exchange, reportBytes)).then(handleEvent, () => {});
            break;
          }
          case "wait": {
            const prefix = planner.takeQueryPrefix();
            if (prefix && !this.#isClosed) this.#transport.startUpload?.(prefix);
            await new Promise<void>((resolve) => {
              const timer = setTimeout(resolve, clampTimeout(Math.ceil(step.untilMs - performance.now())));
              notifyReply = () => {
                clearTimeout(timer);
                resolve();
              };
            });
            break;
          }
          case "persistFloor":
            if (!outcome && step.version === 0n) {
              await limitStorageTime(this.#storedState.refreshFloor(), planner.getDeadlineMs());
              break;
            }
            await limitStorageTime(this.#storedState.persistFloor(step.version), planner.getDeadlineMs());
            break;
          case "refuse":
            throw createRefusalError(step.refusal);
          case "return":
            if (!outcome) throw new Error("the operation has no result");
            return { ...outcome, version, trustRevision: this.#session.getTrustRevision() };
          default:
            // Through a reply that it keeps open, such as that to a probe, a relay could time the work that follows.
            for (const exchange of exchanges.splice(0)) {
              const controller = this.#abortControllers.get(exchange);
              if (controller && exchange.cancelIfRelayed()) controller.abort();
            }
            // The next operation's requests must not wait for work that depends on a key.
            endStart?.();
            version = planner.getVerifiedVersion() ?? 0n;
            outcome = await runDecoderStep(step, planner);
            if (outcome?.isLate && acceptsLateResult) await waitForLateOutput(outcome.output);
            // The next poll discards a version that the imported records retire, before it can be persisted.
            if (outcome) await refresh;
        }
      }
    } finally {
      // Replies that arrive later still update the session.
      isDone = true;
      planner.free();
      endStart?.();
      if (hasPermit) this.#operationPermits.releasePermit();
    }
  }

  #startRequest(exchange: Exchange, signal?: AbortSignal): StartedRequest {
    const controller = new AbortController();
    signal?.addEventListener("abort", () => controller.abort());
    let notifyReply = (): void => {};
    const reply = new Promise<void>((resolve) => (notifyReply = resolve));
    this.#preparatoryExchanges.add(exchange);
    const end = this.#activity.trackRequest(this.#runExchange(exchange, notifyReply, controller)).then(
      (event) => event.free(),
      () => {},
    );
    return { departure: Promise.race([reply, end]), end };
  }

  async #runExchange(
    exchange: Exchange,
    reportBytes?: ReportBytes,
    controller = new AbortController(),
  ): Promise<ExchangeEvent> {
    this.#abortControllers.set(exchange, controller);
    const body = await sendRequest(this.#transport, this.#session, exchange, controller, reportBytes);
    this.#abortControllers.delete(exchange);
    this.#preparatoryExchanges.delete(exchange);
    const pendingCode = this.#waitForCode?.();
    if (pendingCode) await pendingCode;
    const event = exchange.finish(body, performance.now());
    // A lookup that is refused stores no floor. One that succeeds retries this and reports the error.
    const saving = this.#storedState.startSavingRootRecord();
    if (saving) this.#activity.trackRequest(saving).catch(() => {});
    if (this.#session.getTrustRevision() > 0) this.#applyTrust();
    return event;
  }

  #cancelForbiddenRequests(exchanges: Iterable<Exchange>): void {
    for (const exchange of exchanges) {
      if (!exchange.isPermitted()) this.#abortControllers.get(exchange)?.abort();
    }
  }

  #applyTrust(): void {
    this.#cancelForbiddenRequests(this.#abortControllers.keys());
    const message = this.#session.getOutdatedConfigMessage();
    if (message === undefined) return;
    this.#reportOutdatedConfig?.(message);
    this.#reportOutdatedConfig = undefined;
  }
}
