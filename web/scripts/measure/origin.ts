// The server of the measured page: a further relay of the local cluster, which serves the page and the lookups over TLS.

import { spawn } from "node:child_process";
import { createHash, X509Certificate } from "node:crypto";
import { once } from "node:events";
import { readdir, readFile, writeFile } from "node:fs/promises";
import { type AddressInfo, createServer } from "node:net";
import { dirname, join, resolve } from "node:path";
import { parse, stringify } from "smol-toml";
import { loadConfig } from "tpir-client/node";
import { runTpir, TPIR } from "../../test/support/cluster.js";
import { createCertificate, waitUntil } from "../../test/support/server.js";
import type { EmulatedLink } from "./emulated-link.js";

type Identity = { certificate_file: string; key_file: string };
type NodeConfig = { deployment_file: string; identity: Identity; public_identity?: Identity };

export interface Origin {
  /** It leads over the link. */
  url: string;
  /** The files of the page. */
  assetNames: string[];
  /** The SHA-256 hash of the certificate's public key, in Base64. */
  keyHash: string;
  stop(): void;
}

async function findFreeAddress(): Promise<string> {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  return `127.0.0.1:${port}`;
}

/** Returns the configuration of a relay of the cluster in `clusterDirectory`, with absolute paths. */
async function loadRelayConfig(clusterDirectory: string): Promise<NodeConfig> {
  const { processes } = JSON.parse(await runTpir("cluster", "status", "--dir", clusterDirectory, "--json"));
  const file: string | undefined = processes.find(({ role }: { role: string }) => role === "relay")?.config;
  if (!file) throw new Error(`the cluster in ${clusterDirectory} has no relay`);
  const node = parse(await readFile(file, "utf8")).node as NodeConfig;
  const resolveIdentity = ({ certificate_file, key_file }: Identity): Identity => ({
    certificate_file: resolve(dirname(file), certificate_file),
    key_file: resolve(dirname(file), key_file),
  });
  return {
    deployment_file: resolve(dirname(file), node.deployment_file),
    identity: resolveIdentity(node.identity),
    ...(node.public_identity && { public_identity: resolveIdentity(node.public_identity) }),
  };
}

/** `configFile` is the `client.toml` in a local cluster's directory. `directory` receives the relay's files. */
export async function startOrigin(configFile: string, link: EmulatedLink, directory: string): Promise<Origin> {
  const node = await loadRelayConfig(dirname(configFile));
  if (!node.public_identity) await createCertificate(directory);
  const identity = node.public_identity ?? { certificate_file: "certificate.pem", key_file: "key.pem" };
  const [listen, metricsAddress] = [await findFreeAddress(), await findFreeAddress()];
  const url = await link.addRoute(`https://${listen}`);

  // The direct path would bypass the link.
  const pageConfig = { ...(await loadConfig(configFile)), relay_urls: [url], direct_fallback: false };
  const [pageConfigFile, relayConfigFile] = [join(directory, "client.toml"), join(directory, "relay.toml")];
  const siteDirectory = join(directory, "site");
  await writeFile(pageConfigFile, stringify(pageConfig));
  const assetDirectory = process.env.TPIR_WEB_ASSETS ?? "dist/site";
  await runTpir("web", "export", "--config", pageConfigFile, "--assets", assetDirectory, "--output", siteDirectory);
  const relayConfig = {
    relay: { page_directory: siteDirectory },
    node: { ...node, public_identity: identity, listen, metrics_listen: metricsAddress, log_filter: "error" },
  };
  await writeFile(relayConfigFile, stringify(relayConfig));

  const relay = spawn(TPIR, ["relay", "--config", relayConfigFile], { stdio: ["ignore", "ignore", "inherit"] });
  process.once("exit", () => relay.kill());
  await waitUntil(async () => (await fetch(`http://${metricsAddress}/readyz`).catch(() => undefined))?.ok ?? false);
  const { publicKey } = new X509Certificate(await readFile(resolve(directory, identity.certificate_file)));
  return {
    url: `${url}/`,
    assetNames: (await readdir(siteDirectory)).filter((name) => !/\.(br|gz)$/.test(name)),
    keyHash: createHash("sha256")
      .update(publicKey.export({ type: "spki", format: "der" }))
      .digest("base64"),
    stop: () => relay.kill(),
  };
}
