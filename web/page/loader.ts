// The main thread's handle of the loader worker.

import { RpcChannel } from "../src/rpc.js";
import type { LoaderService } from "./loader-service.js";

/** The bundle of loader-main.ts. */
declare const LOADER_SOURCE: string;

interface ScriptPolicy {
  createScript(source: string): string;
  createScriptURL(url: string): string;
}

declare const trustedTypes: { createPolicy(name: string, rules: ScriptPolicy): ScriptPolicy } | undefined;

export interface Loader {
  channel: RpcChannel<LoaderService>;
  /** Runs a classic script whose hash is in the Content Security Policy. It has no effect if the text is another. */
  runScript(url: string): Promise<void>;
}

export function startLoader(): Loader {
  const rules: ScriptPolicy = { createScript: (source) => source, createScriptURL: (url) => url };
  const policy = typeof trustedTypes === "undefined" ? rules : trustedTypes.createPolicy("tpir-loader", rules);
  const workerUrl = URL.createObjectURL(new Blob([LOADER_SOURCE], { type: "text/javascript" }));
  const [worker, { port1, port2 }] = [new Worker(policy.createScriptURL(workerUrl)), new MessageChannel()];
  const channel = new RpcChannel<LoaderService>(port1);
  worker.onerror = () => channel.failCalls(new Error("the loader worker has failed"));
  worker.postMessage(port2, [port2]);
  // `import` would make the request on this thread, and has no timeout, cancellation or second attempt.
  const runScript = async (url: string): Promise<void> => {
    const text = policy.createScript(await channel.callMethod("fetchScript", url));
    document.head.appendChild(Object.assign(document.createElement("script"), { text })).remove();
  };
  return { channel, runScript };
}
