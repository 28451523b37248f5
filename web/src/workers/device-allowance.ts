// Further time for a page's decoding deadlines. A reader repeats a refused request, which operators see, so a miss must be
// rare on a slow phone. A fast one need not wait as long.

import { runReferenceWorkload } from "../../wasm/tpir_wasm.js";

const STEP_MS = 20;
const MAX_ALLOWANCE_MS = 100;
const SAFETY_FACTOR = 10;

/** The result is a multiple of {@link STEP_MS}, so that it says little about the device. */
function computeAllowanceMs(workloadMs: number): number {
  return STEP_MS * (1 + Math.floor((SAFETY_FACTOR * workloadMs) / STEP_MS));
}

/**
 * The workload takes about 1 ms on a fast device. That time includes any preemption, so a busy device gets more. `factor`
 * is larger for work that takes longer.
 */
export function measureAllowanceMs(factor: number): number {
  const startMs = performance.now();
  runReferenceWorkload();
  return Math.min(MAX_ALLOWANCE_MS, factor * computeAllowanceMs(performance.now() - startMs));
}
