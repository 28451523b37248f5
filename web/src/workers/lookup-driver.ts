// Drives the WebAssembly state machine, which makes every decision, with a platform's network, clock and storage.

import { type Exchange, type ExchangeEvent, type Planner, type PlannerStep, Session } from "../../wasm/tpir_wasm.js";
import { createRefusalError } from "../rpc.js";
import type { ClientConfig, FloorStore, Operation } from "../types.js";
import { StoredState } from "./stored-state.js";
import { clampTimeout, sleep, spinUntil, TIMER_ERROR_MS } from "./timers.js";
import { sendRequest, type Transport } from "./transport.js";

/**
 * Connections close a whole number of these intervals after the last task. Operators therefore cannot measure shorter
 * work that the application does with a result before it calls `close` or exits.
 */
const CLOSE_INTERVAL_MS = 250;

/** Receives the length of each chunk of a reply. */
export type ReportBytes = (byteCount: number) => void;

/** Performs a step that depends on a key. Returns the operation's result, or `undefined` if the planner continues. */
export type RunDecoderStep<T> = (
  step: Extract<PlannerStep, { kind: "findRecord" | "chooseKeys" | "rankTitles" }>,
  planner: Planner,
) => Promise<T | undefined>;

/** The network state of one client. */
export class LookupDriver {
  readonly #session: Session;
  readonly #transport: Transport;
  readonly #storedState: StoredState;
  readonly #abortControllers = new Map<Exchange, AbortController>();
  /** Absent once it has been called. */
  #reportOutdatedConfig: ((message: string) => void) | undefined;
  /** Lookups, searches, and the requests that outlive them. */
  readonly #pendingTasks = new Set<Promise<unknown>>();
  #lastTaskEndMs: number | undefined;
  #pendingCloseTime: Promise<void> | undefined;

  /** Calls `createFloorStore` once `config` has been validated. */
  constructor(
    config: ClientConfig,
    timeoutMs: number | undefined,
    transport: Transport,
    createFloorStore: () => FloorStore | null,
    reportOutdatedConfig: (message: string) => void,
  ) {
    this.#session = new Session(config, transport.usesBrowserUrls, timeoutMs);
    this.#transport = transport;
    this.#storedState = new StoredState(this.#session, createFloorStore());
    this.#reportOutdatedConfig = reportOutdatedConfig;
  }

  async prepare(operation?: Operation): Promise<void> {
    try {
      await this.#storedState.loadState();
    } catch {
      // The next lookup reports the error.
      return;
    }
    const exchanges = this.#session.startPreparation(operation, performance.now());
    await Promise.all(exchanges.map(async (exchange) => (await this.#runExchange(exchange)).free()));
  }

  /** Runs the planner that `startPlanner` returns, until `runDecoderStep` has a result. */
  async runPlanner<T>(
    startPlanner: (session: Session) => Planner,
    reportBytes: ReportBytes,
    runDecoderStep: RunDecoderStep<T>,
  ): Promise<T> {
    await this.#storedState.loadState();
    const planner = startPlanner(this.#session);
    const requests: Promise<void>[] = [];
    let notifyReply: (() => void) | undefined;
    let isDone = false;
    const handleEvent = (event: ExchangeEvent): void => {
      if (isDone) event.free();
      else planner.handleEvent(event);
      notifyReply?.();
    };
    try {
      for (;;) {
        const step = planner.poll(performance.now());
        switch (step.kind) {
          case "send":
            requests.push(this.#runExchange(planner.takeExchange(), reportBytes).then(handleEvent));
            break;
          case "wait":
            await new Promise<void>((resolve) => {
              const timer = setTimeout(resolve, clampTimeout(Math.ceil(step.untilMs - performance.now())));
              notifyReply = () => {
                clearTimeout(timer);
                resolve();
              };
            });
            break;
          case "persistFloor":
            await this.#storedState.persistFloor(step.version);
            break;
          case "refuse":
            throw createRefusalError(step.refusal);
          default: {
            const result = await runDecoderStep(step, planner);
            if (result !== undefined) return result;
          }
        }
      }
    } finally {
      // Replies that arrive later still update the session.
      isDone = true;
      this.trackTask(Promise.all(requests)).catch(() => {});
      planner.free();
    }
  }

  trackTask<T>(task: Promise<T>): Promise<T> {
    this.#pendingTasks.add(task);
    return task.finally(() => {
      this.#pendingTasks.delete(task);
      this.#lastTaskEndMs = performance.now();
    });
  }

  /** Waits for all tasks, since cancelling a request would reveal when a result verified, and then for the interval. */
  waitForCloseTime(): Promise<void> {
    this.#pendingCloseTime ??= this.#waitUntilIdle().finally(() => {
      this.#pendingCloseTime = undefined;
    });
    return this.#pendingCloseTime;
  }

  async close(): Promise<void> {
    await this.waitForCloseTime();
    this.#transport.close?.();
  }

  async #waitUntilIdle(): Promise<void> {
    for (;;) {
      while (this.#pendingTasks.size > 0) await Promise.allSettled(this.#pendingTasks);
      const endMs = this.#lastTaskEndMs;
      // A browser closes its connections by itself.
      if (endMs === undefined || !this.#transport.close) return;
      const closeMs = endMs + CLOSE_INTERVAL_MS * (1 + Math.floor((performance.now() - endMs) / CLOSE_INTERVAL_MS));
      await sleep(closeMs - TIMER_ERROR_MS - performance.now());
      if (this.#pendingTasks.size > 0 || this.#lastTaskEndMs !== endMs) continue;
      spinUntil(closeMs);
      return;
    }
  }

  async #runExchange(exchange: Exchange, reportBytes?: ReportBytes): Promise<ExchangeEvent> {
    const controller = new AbortController();
    this.#abortControllers.set(exchange, controller);
    const body = await sendRequest(this.#transport, this.#session, exchange, controller, reportBytes);
    this.#abortControllers.delete(exchange);
    const event = exchange.finish(body, performance.now());
    // A lookup that is refused stores no floor. One that succeeds retries this and reports the error.
    const saving = this.#storedState.startSavingRootRecord();
    if (saving) this.trackTask(saving).catch(() => {});
    if (this.#session.getTrustRevision() > 0) this.#applyTrust();
    return event;
  }

  #applyTrust(): void {
    for (const [exchange, controller] of this.#abortControllers) {
      if (!exchange.isPermitted()) controller.abort();
    }
    const message = this.#session.getOutdatedConfigMessage();
    if (message === undefined) return;
    this.#reportOutdatedConfig?.(message);
    this.#reportOutdatedConfig = undefined;
  }
}
