"""In Node.js, a key that is not valid UTF-8 returns the record of another key instead of `invalid_key` (B2, C15).

Cause: getRecord (web/src/workers/network-service.ts) encodes the key with TextEncoder, which replaces a lone surrogate,
such as half of an emoji that `slice` has cut, with U+FFFD.

The control uses a well-formed key that is absent.
"""

from client_test_support import IS_CONTROL, run_main, run_node, start_cluster

READER_SOURCE = """
const client = await createClient(await loadConfig(parameters[0]));
const key = "guide-\\u{1F600}".slice(0, Number(parameters[2]));
const options = { minVersion: BigInt(parameters[1]), acceptsLateResult: true };
console.log(JSON.stringify(await client.get(key, options).then((result) => result.status, (error) => error.code ?? error.name)));
await client.close();
"""


def check_behavior():
    with start_cluster("--synthetic", "2000x256") as cluster:
        version = cluster.put_record("guide-\ufffd", "the record of another key")
        outcome = run_node(READER_SOURCE, cluster.client_config, version, 8 if IS_CONTROL else 7)
    return outcome == "found", f"the lookup of a key that was never stored gave {outcome}"


run_main(check_behavior)
