// The bindings that read search terms. The page's build takes these from a module of their own, and all others from the rest.

export { initSync as initSearchModule, measureRoundDelayMs, TitleSearch } from "../../wasm/tpir_wasm.js";
