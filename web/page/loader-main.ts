// The main module of the loader worker. `scripts/build-site.ts` bundles it into a string of the inline script.

import { RpcChannel } from "../src/rpc.js";
import { LoaderService } from "./loader-service.js";

self.onmessage = ({ data: port }: MessageEvent<MessagePort>) => new RpcChannel(port, new LoaderService());
