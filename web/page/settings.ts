// The owner's options of `tpir web`.

import { readMetaJson } from "./dom.js";

export const settings = readMetaJson<{ homeKey?: string | null; nearbyPrefix?: string | null }>("settings");
