"""An editor file that is issued after a publisher certificate's revocation sends its token to the revoked key.

Promise: O14. The runbook's "Revoke a certificate" is followed in full before the credential is issued.

Cause: `tpir editor` (crates/cli/src/commands/editor.rs) reads revocations only from the replica's deployment.toml, which
the procedure never updates. The published document is in the replica's .root file. So `editor add` writes no
`revoked_node_keys`, and `editor add`, `revoke` and `list` themselves accept the revoked key as a publisher.

A Node.js mock holds the revoked key at the replica's address. --control installs the owner's deployment.toml first.
"""

import re

from deployment_fixture import *

MOCK_SOURCE = """
import { createSecureServer } from "node:http2";
import { readFileSync } from "node:fs";
const [port, status] = process.argv.slice(2);
createSecureServer({ key: readFileSync("stolen/node.key"), cert: readFileSync("stolen/node.crt") }, (request, reply) => {
  console.log(request.method, request.url, request.headers.authorization ?? "");
  request.resume();
  reply.setHeader("content-type", "application/json");
  reply.end(request.url === "/v1/status" ? status : '{"version": 999}');
}).listen(Number(port), "127.0.0.1");
"""


def run_revocation(deployment):
    deployment.create_files()
    deployment.start_deployment()
    shutil.copytree(
        deployment.directory / "publisher-0", deployment.directory / "stolen", ignore=shutil.ignore_patterns("data*")
    )
    deployment.run_command("node", "renew", "--keys", "owner", "--dir", "publisher-0")
    deployment.processes["publisher-0"].send_signal(signal.SIGHUP)
    deployment.run_command("owner", "revoke-certificate", "--keys", "owner", "publisher-0/previous.crt")
    deployment.run_command("owner", "publish", "--keys", "owner")
    if IS_CONTROL:
        deployment.copy_file("owner/deployment.toml", "publisher-1/deployment.toml")
    owner_options = ("--config", "publisher-1/config.toml")
    deployment.run_command("editor", "add", "cms", "--output", "cms.toml", *owner_options)
    token = re.search(r'token = "(.*)"', (deployment.directory / "cms.toml").read_text())[1]

    wait_until(deployment.find_leader, 20)
    status = next(
        entry for entry in json.loads(deployment.run_status("--json").stdout)["publishers"] if entry.get("is_leader")
    )
    status = {name: value for name, value in status.items() if name not in ("address", "error")}
    # With the replicas running, the first reply that claims leadership wins, so the result would depend on timing.
    deployment.stop_nodes(*deployment.publishers)
    (deployment.directory / "mock.mjs").write_text(MOCK_SOURCE)
    with open(deployment.directory / "mock.log", "wb") as log_file:
        arguments = [
            "node",
            "mock.mjs",
            str(deployment.base_port),
            json.dumps({**status, "replica_index": 0, "term": 1000}),
        ]
        deployment.processes["mock"] = subprocess.Popen(
            arguments, cwd=deployment.directory, stdout=log_file, stderr=log_file
        )
    time.sleep(3)
    if deployment.list_exited_nodes():
        raise SetupError(deployment.read_log("mock"))
    versions = [deployment.put_record("dose", "5 mg", config="cms.toml", timeout_seconds=4) for _ in range(2)]
    revocation = deployment.run_command("editor", "revoke", "cms", *owner_options, check=False, timeout_seconds=4)
    log_message("put:", versions, "editor revoke:", revocation.returncode, revocation.stdout.strip())
    log = deployment.read_log("mock")
    return token in log or "/v1/editors" in log, (
        f"the revoked key received the editor's token: {token in log}; it received `editor revoke`: {'/v1/editors' in log}"
    )


run_scenario(run_revocation)
