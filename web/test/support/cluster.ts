// A real local cluster with a small table.

import { execFile, spawn } from "node:child_process";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { promisify } from "node:util";
import { RECORDS } from "./records.js";

export const TPIR = resolve(process.env.TPIR ?? join(process.env.CARGO_TARGET_DIR ?? "../target", "debug/tpir"));

export const runProgram = promisify(execFile);

export async function runTpir(...parameters: string[]): Promise<string> {
  return (await runProgram(TPIR, parameters)).stdout;
}

/** Starts `tpir web serve` on a free port. */
export function servePage(configFile: string, ...options: string[]): Promise<{ url: string; stop: () => void }> {
  return startPageServer("web", "serve", "--config", configFile, ...options);
}

export async function startPageServer(...command: string[]): Promise<{ url: string; stop: () => void }> {
  const parameters = [...command, "--assets", process.env.TPIR_WEB_ASSETS ?? "dist/site", "--listen", "127.0.0.1:0"];
  const server = spawn(TPIR, parameters, { stdio: ["ignore", "pipe", "inherit"] });
  for await (const line of createInterface(server.stdout)) {
    return { url: line.slice(line.indexOf("http://")), stop: () => server.kill() };
  }
  throw new Error(`tpir ${command.join(" ")} exited before it printed its URL`);
}

export class TestCluster {
  readonly configFile: string;
  readonly #clusterDirectory: string;

  private constructor(readonly temporaryDirectory: string) {
    this.#clusterDirectory = join(temporaryDirectory, "cluster");
    this.configFile = join(this.#clusterDirectory, "client.toml");
  }

  /** Most tests observe or disturb the direct path, so the default is a cluster without relays. */
  static async create(records: object[] = RECORDS, options = ["--relays", "0"]): Promise<TestCluster> {
    const cluster = new TestCluster(await mkdtemp(join(tmpdir(), "tpir-web-")));
    const tableFile = join(cluster.temporaryDirectory, "table.jsonl");
    await writeFile(
      tableFile,
      records.map((record) => `${JSON.stringify(record)}\n`),
    );
    await runTpir("cluster", "up", "--dir", cluster.#clusterDirectory, "--import", tableFile, "--detach", ...options);
    return cluster;
  }

  /** Returns the version that holds the edit. The extension of `fileName` declares the format. */
  async putRecord(key: string, title: string, value: string, fileName = "value"): Promise<bigint> {
    const valueFile = join(this.temporaryDirectory, fileName);
    await writeFile(valueFile, value);
    const editorFile = join(this.#clusterDirectory, "editor.toml");
    const output = await runTpir("put", key, "--title", title, "--file", valueFile, "--config", editorFile, "--json");
    return BigInt(JSON.parse(output).version);
  }

  /** Also waits until the operators serve the edit. */
  async putVisibleRecord(key: string, title: string, value: string, fileName?: string): Promise<void> {
    const version = await this.putRecord(key, title, value, fileName);
    await runTpir("get", key, "--min-version", String(version), "--config", this.configFile);
  }

  async countStoredRecordBytes(): Promise<number> {
    const editorFile = join(this.#clusterDirectory, "editor.toml");
    const output = await runTpir("table", "relayout", "--dry-run", "--config", editorFile, "--json");
    return JSON.parse(output).old_layout.record_bytes;
  }

  /** Runs `tpir owner` with the cluster's keys. */
  async runOwnerCommand(...parameters: string[]): Promise<void> {
    await runTpir("owner", ...parameters, "--keys", this.getPath("keys/owner"));
  }

  getPath(relativePath: string): string {
    return join(this.#clusterDirectory, relativePath);
  }

  async listProcesses(): Promise<{ name: string; role: string; operator: number | null; pid: number | null }[]> {
    return JSON.parse(await runTpir("cluster", "status", "--dir", this.#clusterDirectory, "--json")).processes;
  }

  async killOperators(...operators: number[]): Promise<void> {
    for (const { operator, pid } of await this.listProcesses()) {
      if (pid && operator && operators.includes(operator)) process.kill(pid, "SIGKILL");
    }
  }

  async destroy(): Promise<void> {
    await runTpir("cluster", "down", "--dir", this.#clusterDirectory);
    await rm(this.temporaryDirectory, { recursive: true });
  }
}
