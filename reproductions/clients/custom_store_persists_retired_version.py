"""F935, L3: with a custom `floorStore`, a lookup stores a version of a signing key whose retirement the store already holds.

The owner rotates and retires the signing key, and a second client of the store learns that. The operators then serve a copy of the
deployment that lacks the retirement, and in which the old key has signed further versions. The running client calls `get`, and the
application's thread is busy for 500 ms. Afterwards the genuine deployment is back, and a new client of the store looks up a record.

--control leaves the application's thread idle.
"""

import json
import shutil
import subprocess

from client_test_support import IS_CONTROL, Cluster, build_node_command, run_main, run_tpir, start_cluster

NODE_SOURCE = """
const config = await loadConfig(parameters[0]);
const records = [];
let floor = 0n;
const floorStore = {
  raiseVersion: async (version) => (floor = version > floor ? version : floor),
  addRootRecord: async (record) => void records.push(record),
  readRootRecords: async () => records,
};
const runningClient = await createClient(config, { floorStore, timeoutMs: 8000 });
for await (const line of (await import("node:readline")).createInterface({ input: process.stdin })) {
  const [isNewClient, busyMs] = JSON.parse(line);
  const client = isNewClient ? await createClient(config, { floorStore, timeoutMs: 8000 }) : runningClient;
  const result = client.get("dose", { acceptsLateResult: true });
  await new Promise((resolve) => queueMicrotask(resolve));
  for (const endMs = performance.now() + busyMs; performance.now() < endMs; );
  const outcome = await result.then(({ value }) => new TextDecoder().decode(value), (error) => error.code);
  if (isNewClient) await client.close();
  console.log(JSON.stringify({ outcome, floor: Number(floor), record_count: records.length }));
}
await runningClient.close();
"""


def retire_signing_key(cluster: Cluster) -> None:
    owner = cluster.directory / "keys/owner"
    run_tpir("owner", "rotate-signing-key", "--keys", owner)
    run_tpir("owner", "publish", "--keys", owner)
    cluster.stop()
    for path in cluster.directory.glob("publisher-*/signing.key"):
        shutil.copy(owner / "signing.key", path)
    cluster.start_stopped_nodes()
    cluster.put_record("dose", "500 mg")
    run_tpir("owner", "retire-signing-keys", "--keys", owner)
    run_tpir("owner", "publish", "--keys", owner)


def swap_deployments(cluster: Cluster) -> None:
    copy_path, temporary_path = (cluster.directory.parent / name for name in ("copy", "swapped"))
    cluster.stop()
    cluster.directory.rename(temporary_path)
    copy_path.rename(cluster.directory)
    temporary_path.rename(copy_path)
    cluster.start_stopped_nodes()


def check_behavior() -> tuple[bool, str]:
    with start_cluster("--synthetic", "100x100") as cluster:
        directory = cluster.directory.parent
        config_path = cluster.write_client_config("reader").rename(directory / "reader.toml")
        cluster.put_record("dose", "450 mg")
        cluster.stop()
        shutil.copytree(cluster.directory, directory / "copy")
        cluster.start_stopped_nodes()
        command = build_node_command(NODE_SOURCE, config_path)
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as reader:

            def look_up_dose(is_new_client: bool, busy_ms: int = 0) -> dict:
                assert reader.stdout
                print(json.dumps([is_new_client, busy_ms]), file=reader.stdin, flush=True)
                print(line := reader.stdout.readline(), end="")
                return json.loads(line)

            look_up_dose(False)
            retire_signing_key(cluster)
            stored = look_up_dose(True)
            if stored["outcome"] != "500 mg" or not stored["record_count"]:
                raise RuntimeError(f"the second client ended with {stored}; expected a result and a root record")
            swap_deployments(cluster)
            # Each new leader skips 100 version numbers.
            for _ in range(3):
                cluster.stop()
                cluster.start_stopped_nodes()
                cluster.put_record("dose", "5000 mg")
            forged = look_up_dose(False, 0 if IS_CONTROL else 500)
            swap_deployments(cluster)
            genuine = look_up_dose(True)
    has_bug = forged["outcome"] == "5000 mg" or forged["floor"] > stored["floor"] or genuine["outcome"] != "500 mg"
    return has_bug, f"the floor was {stored['floor']}; the copy gave {forged}, and the genuine deployment {genuine}"


run_main(check_behavior)
