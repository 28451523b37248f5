// Opening a TCP connection to a host name in Node.js.

import { lookup, Resolver } from "node:dns/promises";
import { once } from "node:events";
import { connect, isIP, type Socket } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

/** After this long without a result, the next address is tried too, or the name servers are asked directly. */
const FALLBACK_DELAY_MS = 250;

/** The system's resolver runs on two threads for the whole process, and cannot be cancelled. The client takes one. */
let lastSystemLookup: Promise<unknown> = Promise.resolve();

/** Splits `host:port`. Unlike `URL`, it accepts an IPv6 address with a zone, as the Rust client does. */
export function parseEndpoint(endpoint: string): { host: string; port: number } {
  const [, host, port] = /^\[?(.+?)\]?:(\d+)$/.exec(endpoint) ?? [];
  if (!host) throw new Error(`endpoint must be host:port, got ${endpoint}`);
  return { host, port: Number(port) };
}

/** Connects to a random address of `host`, so that one name spreads new clients over several servers. */
export async function connectSocket(host: string, port: number, signal: AbortSignal): Promise<Socket> {
  const addresses = isIP(host) ? [host] : await resolveHost(host, signal);
  const ranks = new Map(addresses.map((address) => [address, Math.random()]));
  addresses.sort((left, right) => (ranks.get(left) ?? 0) - (ranks.get(right) ?? 0));
  return raceConnections(addresses, port, signal);
}

/** Returns the first connection to succeed. Unlike `autoSelectFamily`, it keeps a slow attempt when it starts the next. */
export function raceConnections(addresses: string[], port: number, signal: AbortSignal): Promise<Socket> {
  return runUntilSettled(signal, async (raceSignal) => {
    const sockets: Socket[] = [];
    let turn: Promise<unknown> = Promise.resolve();
    const attempts = addresses.map((host) => {
      const started = turn.then(() => raceSignal.throwIfAborted());
      const attempt = started.then(async () => {
        const socket = connect({ host, port, noDelay: true }).on("error", () => {});
        sockets.push(socket);
        await once(socket, "connect", { signal: raceSignal });
        return socket;
      });
      // The next attempt starts on a failure or after the delay.
      const waitForDelay = (): Promise<void> => sleep(FALLBACK_DELAY_MS, undefined, { signal: raceSignal });
      turn = started.then(() => Promise.race([attempt.then(waitForDelay), waitForDelay()])).catch(() => {});
      return attempt;
    });
    let winner: Socket | undefined;
    try {
      winner = await Promise.any(attempts);
      return winner;
    } finally {
      for (const socket of sockets) if (socket !== winner) socket.destroy();
    }
  });
}

/** A name whose servers are down holds the system's resolver for seconds, and must not delay the other names. */
function resolveHost(host: string, signal: AbortSignal): Promise<string[]> {
  const lookUpInSystem = async (): Promise<string[]> =>
    (await lookup(host, { all: true })).map(({ address }) => address);
  return runUntilSettled(signal, (raceSignal) => {
    const systemLookup = lastSystemLookup.then(() => raceSignal.throwIfAborted()).then(lookUpInSystem);
    lastSystemLookup = systemLookup.catch(() => {});
    const directLookup = sleep(FALLBACK_DELAY_MS, undefined, { signal: raceSignal }).then(async () => {
      const resolver = new Resolver();
      raceSignal.addEventListener("abort", () => resolver.cancel());
      const results = await Promise.allSettled([resolver.resolve4(host), resolver.resolve6(host)]);
      const addresses = results.flatMap((result) => (result.status === "fulfilled" ? result.value : []));
      if (addresses.length > 0) return addresses;
      // The name servers reply, so the system will quickly find the name in its hosts file or search domains.
      const hasReply = results.some((result) => result.status === "rejected" && result.reason.code === "ENOTFOUND");
      return hasReply ? lookUpInSystem() : systemLookup;
    });
    return Promise.race([systemLookup, directLookup]);
  });
}

/** Runs `task` with a signal that aborts when `signal` does or the task settles. */
async function runUntilSettled<T>(signal: AbortSignal, task: (signal: AbortSignal) => Promise<T>): Promise<T> {
  signal.throwIfAborted();
  const controller = new AbortController();
  const abortTask = (): void => controller.abort();
  signal.addEventListener("abort", abortTask);
  try {
    return await task(controller.signal);
  } finally {
    signal.removeEventListener("abort", abortTask);
    abortTask();
  }
}
