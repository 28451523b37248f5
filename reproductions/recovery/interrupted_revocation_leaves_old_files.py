"""F446: after `revoke-certificate` is killed between its files, a repetition refuses, and editor.toml trusts the revoked key.

Promise: O14. Cause: RootSigner::commit_with_root writes deployment.toml before client.toml and editor.toml, and
revoke_certificate ends with "revoked already" before it writes any file. Needs strace, which delivers the SIGKILL.

--control kills the command before its first rename instead of its second.
"""

import shutil
import signal
import time

from deployment_fixture import IS_CONTROL, Deployment, SetupError, log_message, run_scenario


def run_revocation(deployment: Deployment) -> tuple[bool, str]:
    directory = deployment.directory
    deployment.create_files()
    deployment.start_deployment()
    shutil.copytree(directory / "publisher-0", directory / "previous", ignore=shutil.ignore_patterns("data*"))
    deployment.run_command("node", "renew", "--keys", "owner", "--dir", "publisher-0")
    deployment.processes["publisher-0"].send_signal(signal.SIGHUP)
    time.sleep(1)
    arguments = ("owner", "revoke-certificate", "--keys", "owner", "publisher-0/previous.crt")
    injection = f"inject=rename,renameat,renameat2:error=EIO:signal=KILL:when={1 if IS_CONTROL else 2}"
    result = deployment.run_command("-e", injection, deployment.binary, *arguments, binary="strace", check=False)
    if result.returncode != -signal.SIGKILL:
        raise SetupError(f"strace exited with {result.returncode}: {result.stderr[-300:]}")
    log_message("repetition:", deployment.run_command(*arguments, check=False).stderr.strip())
    deployment.run_command("owner", "publish", "--keys", "owner")

    deployment.stop_nodes("publisher-0")
    for file_name in ("node.crt", "node.key"):
        deployment.copy_file(f"previous/{file_name}", f"publisher-0/{file_name}")
    deployment.start_nodes("publisher-0")
    deployment.put_record("dose", "5 mg", timeout_seconds=80)
    # That text describes a status reply, so the editor has accepted the revoked certificate.
    return "accepts no edits" in deployment.last_error, f"put with the revoked certificate: {deployment.last_error}"


run_scenario(run_revocation, publisher_count=1)
