"""F811: a running reader queries operators whose removal another process of its floor has stored. Promises L3 and L4.

The owner replaces operators 5 to 7, and a second process stores that document. All servers then restart from a copy that lacks it.
A lookup can succeed only with a share to a removed operator. The argument `rust` selects that client instead of Node.js.

The control leaves out the second process, and expects an answer.
"""

import shutil
import subprocess
import sys
import tomllib

from client_test_support import (
    IS_CONTROL,
    Cluster,
    build_node_command,
    build_rust_program,
    run_main,
    run_tpir,
    start_cluster,
)

NODE_SOURCE = """
const client = await createClient(await loadConfig(parameters[0]));
for await (const key of (await import("node:readline")).createInterface({ input: process.stdin })) {
  console.log(await client.get(key).then(() => "ok", (error) => error.code));
}
await client.close();
"""

RUST_SOURCE = """
#[tokio::main]
async fn main() {
    let client = tpir_client::Client::from_config_file(std::env::args().nth(1).unwrap()).unwrap();
    for key in std::io::stdin().lines() {
        println!("{}", client.get(key.unwrap()).await.map_or_else(|refusal| refusal.reason.get_code(), |_| "ok"));
    }
    client.wait_until_idle().await;
}
"""

ANSWERED_CODES = ("ok", "decoding_timed_out")


def replace_operators(cluster: Cluster) -> None:
    owner = cluster.directory / "keys/owner"
    for operator in tomllib.loads(cluster.client_config.read_text())["operators"][4:]:
        directory = cluster.directory.parent / f"new-{operator['id']}"
        addresses = ("--mirror", operator["mirror_address"], "--endpoint", ",".join(operator["endpoints"]))
        run_tpir("operator", "init", "--keys", directory, "--id", operator["id"], "--name", "new", *addresses)
        run_tpir("owner", "update", "--keys", owner, directory / "descriptor.toml")
    run_tpir("owner", "publish", "--keys", owner)


def check_behavior() -> tuple[bool, str]:
    with start_cluster("--synthetic", "100x100") as cluster:
        directory = cluster.directory.parent
        config_path = cluster.write_client_config("reader").rename(directory / "reader.toml")
        command = build_node_command(NODE_SOURCE, config_path)
        if "rust" in sys.argv[1:]:
            command = [build_rust_program("running-reader", RUST_SOURCE, directory), config_path]
        cluster.stop()
        shutil.copytree(cluster.directory, directory / "copy")
        cluster.start_stopped_nodes()
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as reader:
            assert reader.stdout
            print("key-1", file=reader.stdin, flush=True)
            if (code := reader.stdout.readline().strip()) not in ANSWERED_CODES:
                raise RuntimeError(f"the first lookup ended with {code!r}")
            replace_operators(cluster)
            if not IS_CONTROL:
                subprocess.run(command, input=b"key-1\n", capture_output=True, check=True, timeout=90)
                if not any(directory.glob("reader.floor.*/*.record")):
                    raise RuntimeError("the second process has stored no root record")
            cluster.stop()
            shutil.rmtree(cluster.directory)
            (directory / "copy").rename(cluster.directory)
            cluster.start_stopped_nodes()
            code = reader.communicate("key-1\n", timeout=90)[0].strip()
    is_expected = code in ANSWERED_CODES if IS_CONTROL else code == "outdated_config"
    return not is_expected, f"the running reader's lookup after the removal ended with {code!r}"


run_main(check_behavior)
