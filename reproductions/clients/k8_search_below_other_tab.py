"""Promise C11 for the tabs of one browser, as in k8_search_below_other_process.py.

Usage: k8_search_below_other_tab.py [firefox]. The control makes no edits.
"""

import itertools
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from client_test_support import IS_CONTROL, run_main, run_node, run_tpir, start_cluster

MARGIN_MS = 150

SOURCE = """
const { createServer, request } = await import("node:http");
const { readFile } = await import("node:fs/promises");
const checkout = process.env.TPIR_CHECKOUT;
const { launchBrowser } = await import(`${checkout}/reproductions/page/support.mjs`);
const startServer = (handler) => new Promise((resolve) => {
  const server = createServer(handler).listen(0, "127.0.0.1", () => resolve(`http://127.0.0.1:${server.address().port}`));
});
const configText = JSON.stringify(await loadConfig(parameters[0]));
const [config, slowConfig] = [JSON.parse(configText), JSON.parse(configText)];
for (const operator of slowConfig.operators) {
  const [upstreamUrl] = operator.browser_urls;
  operator.browser_urls = [await startServer((incoming, response) => {
    const forwardReply = (reply) => setTimeout(() => reply.pipe(response.writeHead(reply.statusCode, reply.headers)), 600);
    const { method, headers } = incoming;
    incoming.pipe(request(upstreamUrl + incoming.url, { method, headers }, forwardReply)).on("error", () => response.destroy());
  })];
}
const url = await startServer(async ({ url }, response) => {
  response.setHeader("content-type", url.endsWith(".js") ? "text/javascript" : "text/html");
  response.end(/^.(lib|wasm).[-\\w]+\\.\\w+$/.test(url) ? await readFile(`${checkout}/web${url}`) : "");
});
async function recordResults(config, operation) {
  const [client, results] = [await (await import("/lib/browser.js")).createClient(config), []];
  for (const endMs = Date.now() + 20_000; Date.now() < endMs; ) {
    const result = client[operation]("marker", { decodingAllowanceMs: 100 });
    const word = await result.then((result) => (result.hits?.[0] ?? result).title.split(" ")[1], (error) => error.code);
    results.push([Date.now(), word]);
  }
  return results;
}
const browser = await launchBrowser(parameters[1], undefined, false);
const pages = [await browser.newPage(), await browser.newPage()];
for (const page of pages) await page.goto(url);
const results = [pages[0].evaluate(recordResults, config, "get"), pages[1].evaluate(recordResults, slowConfig, "search")];
console.log(JSON.stringify(await Promise.all(results)));
await browser.close();
process.exit();
"""


def check_behavior() -> tuple[bool, str]:
    with start_cluster("--synthetic", "100x100") as cluster, ThreadPoolExecutor() as pool:
        revisions = itertools.count()

        def put_revision():
            options = ["--title", f"Marker {next(revisions)}", "--config", cluster.directory / "editor.toml"]
            return json.loads(run_tpir("put", "marker", "--value", "text", "--json", *options))["version"]

        run_tpir("get", "marker", "--min-version", put_revision(), "--config", cluster.client_config)
        results = pool.submit(
            run_node, SOURCE, cluster.client_config, "firefox" if "firefox" in sys.argv else "chromium"
        )
        while not results.done() and not IS_CONTROL:
            put_revision()
            time.sleep(0.05)
    lookups, searches = results.result()
    refusals = [word for _, word in searches + lookups if not word.isdigit()]
    reads = [(read_at, int(word)) for read_at, word in lookups if word.isdigit()]
    lower_count = sum(
        any(read_at < searched_at - MARGIN_MS and revision > int(word) for read_at, revision in reads)
        for searched_at, word in searches
        if word.isdigit()
    )
    summary = f"{lower_count} of {len(searches)} searches were below one of {len(reads)} lookups; refusals: {refusals}"
    return lower_count > 0 or bool(refusals), summary


run_main(check_behavior)
