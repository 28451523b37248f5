// Creates the client and loads the renderer, from the downloads that prefetch.ts has started.

import { type ClientConfig, createClient } from "../src/browser.js";
import { getElement, readMetaJson } from "./dom.js";

const { module, clockOffsetMs, view } = tpirPrefetch;

export const config = readMetaJson<ClientConfig>("config");

export const pendingClient = createClient(config, {
  module,
  searchModuleUrl: new URL(getElement<HTMLMetaElement>("search-module").content, document.baseURI).href,
  prefetchedView: view,
  clockOffsetMs,
  sendsMasksEarly: true,
  hasDeviceAllowance: true,
});

/** Every visit loads it at the same moment, behind all that a query needs, so its request reveals nothing about a guide. */
export const pendingRenderer = view.then(() => import("../src/renderer/index.js"));
