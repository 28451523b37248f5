// A real local cluster with a small table.

import { execFile, spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { promisify } from "node:util";

const TPIR = resolve(process.env.TPIR ?? join(process.env.CARGO_TARGET_DIR ?? "../target", "debug/tpir"));

export const MARKUP = '<img src="x" onerror="document.title = 1"><script>document.title = 2</script>';
export const BINARY_VALUE = Uint8Array.from({ length: 256 }, (_, index) => index);
export const KIDNEY_GUIDE = { key: "guide/kidney", title: "Kidney stones", value: "Drink water.\n\nSee a doctor." };

const RECORDS = [
  KIDNEY_GUIDE,
  { key: "guide/ménière", title: "Ménière’s disease", value: "A disorder of the inner ear.    It causes vertigo." },
  { key: "markup", title: `Markup ${MARKUP}`, value: MARKUP },
  { key: "binary", value_base64: Buffer.from(BINARY_VALUE).toString("base64") },
  // Enough titles for an index of two levels.
  ...Array.from({ length: 400 }, (_, index) => ({
    key: `leaflet/${index}`,
    title: `Leaflet ${createHash("sha256").update(String(index)).digest("hex")}`,
    value: "text ".repeat(index),
  })),
];

export const runProgram = promisify(execFile);

export async function runTpir(...parameters: string[]): Promise<string> {
  return (await runProgram(TPIR, parameters)).stdout;
}

/** Starts `tpir web serve` on a free port. */
export async function servePage(configFile: string): Promise<{ url: string; stop: () => void }> {
  const parameters = ["web", "serve", "--config", configFile, "--assets", "dist/site", "--listen", "127.0.0.1:0"];
  const server = spawn(TPIR, parameters, { stdio: ["ignore", "pipe", "inherit"] });
  for await (const line of createInterface(server.stdout)) {
    return { url: line.slice(line.indexOf("http://")), stop: () => server.kill() };
  }
  throw new Error("tpir web serve exited before it printed its URL");
}

export class TestCluster {
  readonly configFile: string;
  readonly #clusterDirectory: string;

  private constructor(readonly temporaryDirectory: string) {
    this.#clusterDirectory = join(temporaryDirectory, "cluster");
    this.configFile = join(this.#clusterDirectory, "client.toml");
  }

  static async create(): Promise<TestCluster> {
    const cluster = new TestCluster(await mkdtemp(join(tmpdir(), "tpir-web-")));
    const tableFile = join(cluster.temporaryDirectory, "table.jsonl");
    await writeFile(
      tableFile,
      RECORDS.map((record) => `${JSON.stringify(record)}\n`),
    );
    await runTpir("cluster", "up", "--dir", cluster.#clusterDirectory, "--import", tableFile, "--detach");
    return cluster;
  }

  /** Returns the version that holds the edit. */
  async putRecord(key: string, title: string, value: string): Promise<bigint> {
    const valueFile = join(this.temporaryDirectory, "value");
    await writeFile(valueFile, value);
    const editorFile = join(this.#clusterDirectory, "editor.toml");
    const output = await runTpir("put", key, "--title", title, "--file", valueFile, "--config", editorFile, "--json");
    return BigInt(JSON.parse(output).version);
  }

  async killOperators(...operators: number[]): Promise<void> {
    const output = await runTpir("cluster", "status", "--dir", this.#clusterDirectory, "--json");
    const processes: { operator: number | null; pid: number | null }[] = JSON.parse(output).processes;
    for (const { operator, pid } of processes) {
      if (pid && operator && operators.includes(operator)) process.kill(pid, "SIGKILL");
    }
  }

  async destroy(): Promise<void> {
    await runTpir("cluster", "down", "--dir", this.#clusterDirectory);
    await rm(this.temporaryDirectory, { recursive: true });
  }
}
