"""One long-lived reader of each kind. Each takes a configuration, a rate, a lookup count and the number of records, and
prints one line for each lookup: "found" if the value is right, and otherwise what it got."""

import os
import subprocess
import sys
from pathlib import Path

from client_test_support import build_node_command, build_rust_program, extract_python_package

RUST_SOURCE = """
#[tokio::main]
async fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let [rate, count, record_count] = [2, 3, 4].map(|index| arguments[index].parse::<u32>().unwrap());
    let client = tpir_client::Client::from_config_file(&arguments[1]).unwrap();
    let mut interval = tokio::time::interval(std::time::Duration::from_secs(1) / rate);
    let mut tasks = tokio::task::JoinSet::new();
    for index in 0..count {
        interval.tick().await;
        let (client, key) = (client.clone(), format!("key-{}", index % record_count));
        tasks.spawn(async move {
            match client.get(&key).await {
                Ok(outcome) if outcome.record().is_some_and(|record| record.value == key.as_bytes()) => println!("found"),
                Ok(_) => println!("wrong"),
                Err(refusal) => println!("{}", refusal.reason.get_code()),
            }
        });
        while tasks.try_join_next().is_some() {}
    }
    tasks.join_all().await;
}
"""

PYTHON_SOURCE = """
import concurrent.futures, os, sys, time, tpir
client = tpir.Client.from_config_file(sys.argv[1])
rate, count, record_count = map(int, sys.argv[2:])
def run_lookup(key):
    try:
        outcome = "found" if client.get(key).value == key.encode() else "wrong"
    except tpir.RefusalError as refusal:
        outcome = refusal.code
    os.write(1, f"{outcome}\\n".encode())
with concurrent.futures.ThreadPoolExecutor(256) as pool:
    start_time = time.monotonic()
    for index in range(count):
        time.sleep(max(0, start_time + index / rate - time.monotonic()))
        pool.submit(run_lookup, f"key-{index % record_count}")
"""

KOTLIN_SOURCE = """
fun main(arguments: Array<String>) {
    val client = tpir.Client.fromConfigFile(arguments[0])
    val (rate, count, recordCount) = arguments.drop(1).map { it.toLong() }
    val startMs = System.currentTimeMillis()
    java.util.concurrent.Executors.newCachedThreadPool().use { pool ->
        for (index in 0 until count) {
            Thread.sleep(maxOf(0, startMs + 1000 * index / rate - System.currentTimeMillis()))
            val key = "key-${index % recordCount}"
            pool.execute {
                val outcome = runCatching { if (client.get(key).value?.decodeToString() == key) "found" else "wrong" }
                println(outcome.getOrElse { (it as? tpir.TpirException.Refused)?.code ?: it })
            }
        }
    }
}
"""

JAVASCRIPT_SOURCE = """
async function runLookups(client, rate, count, recordCount) {
  const [pending, startMs] = [new Set(), performance.now()];
  for (let index = 0; index < count; index++) {
    await new Promise((resolve) => setTimeout(resolve, Math.max(0, startMs + (1000 * index) / rate - performance.now())));
    const key = `key-${index % recordCount}`;
    const lookup = client.get(key)
      .then(({ value }) => (new TextDecoder().decode(value) === key ? "found" : "wrong"), (error) => error.code ?? `${error}`)
      .then((outcome) => pending.delete(lookup) && console.log(outcome));
    pending.add(lookup);
  }
  await Promise.all(pending);
  await client.close();
}
const [config, limits] = [await loadConfig(parameters[0]), parameters.slice(1).map(Number)];
"""

NODE_SOURCE = "await runLookups(await createClient(config), ...limits);"

# The harness's liars have no browser URL, so a proxy here flips a bit in every reply of operator 1 but its heads.
BROWSER_SOURCE = """
const { createServer, request } = await import("node:http");
const { readFile } = await import("node:fs/promises");
const { buffer } = await import("node:stream/consumers");
const checkout = process.env.TPIR_CHECKOUT;
const { launchBrowser } = await import(`${checkout}/reproductions/page/support.mjs`);
const startServer = (handler) => new Promise((resolve) => {
  const server = createServer(handler).listen(0, "127.0.0.1", () => resolve(`http://127.0.0.1:${server.address().port}`));
});
const [upstreamUrl] = config.operators[0].browser_urls;
config.operators[0].browser_urls = [await startServer((incoming, response) => {
  const forwardReply = async (reply) => {
    const body = await buffer(reply);
    if (!incoming.url.endsWith("head")) body[body.length >> 1] ^= 1;
    response.writeHead(reply.statusCode, reply.headers).end(body);
  };
  const { method, headers } = incoming;
  incoming.pipe(request(upstreamUrl + incoming.url, { method, headers }, forwardReply)).on("error", () => response.destroy());
})];
const url = await startServer(async ({ url }, response) => {
  response.setHeader("content-type", url.endsWith(".js") ? "text/javascript" : "text/html");
  response.end(/^.(lib|wasm).[-\\w]+\\.\\w+$/.test(url) ? await readFile(`${checkout}/web${url}`) : "");
});
// Network inspection would keep every request.
const browser = await launchBrowser(BROWSER_NAME, undefined, false);
const page = await browser.newPage();
await page.goto(url);
// The browser's console would keep every line.
await page.evaluate(`globalThis.lines = []; console.log = (line) => lines.push(line); void import("/lib/browser.js")
  .then(async ({ createClient }) => (${runLookups})(await createClient(${JSON.stringify(config)}), ${limits}))
  .catch((error) => lines.push(String(error))).finally(() => lines.push("end"))`);
for (let lines = []; !lines.includes("end"); await new Promise((resolve) => setTimeout(resolve, 1000))) {
  lines = await page.evaluate("lines.splice(0)");
  for (const line of lines) if (line !== "end") console.log(line);
}
await browser.close();
process.exit();
"""


def build_reader_command(kind: str, build_directory: Path, arguments: list[str]) -> list[str]:
    """`kotlin` needs the environment of `prepare_kotlin` in bindings/toolchain.sh."""
    build_directory.mkdir()
    if kind == "rust":
        return [str(build_rust_program("paced-reader", RUST_SOURCE, build_directory)), *arguments]
    if kind == "python":
        python_path = extract_python_package(build_directory)
        return ["env", f"PYTHONPATH={python_path}", sys.executable, "-c", PYTHON_SOURCE, *arguments]
    if kind == "kotlin":
        bindings, class_path = Path(os.environ["TPIR_CHECKOUT"], "bindings/dist"), os.environ["KOTLIN_CLASSPATH"]
        (build_directory / "Reader.kt").write_text(KOTLIN_SOURCE)
        compiler_command = ["kotlinc", "-classpath", class_path, "-d", ".", str(bindings / "kotlin"), "Reader.kt"]
        subprocess.run(compiler_command, cwd=build_directory, check=True)
        heap_options = ["-Xms64m", "-Xmx64m", "-XX:+AlwaysPreTouch"]
        path_options = ["-classpath", f"{class_path}:{build_directory}", f"-Djna.library.path={bindings}"]
        return ["java", *heap_options, *path_options, "ReaderKt", *arguments]
    source = NODE_SOURCE if kind == "node" else BROWSER_SOURCE.replace("BROWSER_NAME", repr(kind))
    return build_node_command(JAVASCRIPT_SOURCE + source, *arguments)
