"""Retiring the signing key while a relayout's switch is in the Raft log stops edits for good.

Promises: O12, R4. The publishers are stopped (step 1 of the runbook's "If versions were forged") just as a relayout
switches. The procedure is then followed in full.

Cause: Shared::load_draft (crates/core/store/src/shared.rs) deletes a draft that a retired key has signed, on every replica.
The group then commits the switch, and StateMachine::append_version (crates/owner/publisher/src/raft/state_machine.rs)
waits, on LayoutRequired, for a snapshot of a version that no node has signed.

The signals only widen the interval between the switch's proposal and its commit. --control restarts without the retirement.
"""

from deployment_fixture import *

DRAFT_MESSAGE = "downloaded the draft"
KEY_OPTIONS = ("--keys", "owner")


def stop_publishers_during_switch(deployment):
    leader = wait_until(deployment.find_leader, 20)
    followers = [name for name in deployment.publishers if name != leader]
    deployment.processes["scan-7"].send_signal(signal.SIGSTOP)
    command = [TPIR, "table", "relayout", "--config", "owner/editor.toml"]
    deployment.processes["relayout"] = subprocess.Popen(
        command, cwd=deployment.directory, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    if not wait_until(
        lambda: all(DRAFT_MESSAGE in deployment.read_log(name) for name in deployment.mirrors + followers), 30, 0.02
    ):
        raise SetupError("the draft was not distributed within 30 s")
    time.sleep(1)
    # The leader's second readiness poll from now has every other reply, and waits for one follower while three stop.
    deployment.processes[followers[0]].send_signal(signal.SIGSTOP)
    deployment.processes["scan-7"].send_signal(signal.SIGCONT)
    time.sleep(3.2)
    deployment.stop_nodes(*followers[1:], signal_number=signal.SIGKILL)
    deployment.processes[followers[0]].send_signal(signal.SIGCONT)
    time.sleep(0.7)
    deployment.stop_nodes("relayout", signal_number=signal.SIGKILL)
    deployment.stop_nodes(leader, followers[0])


def retire_signing_key(deployment):
    positions = [
        deployment.run_command(
            "owner", "find-manifest", *KEY_OPTIONS, "--data-directory", f"{name}/data"
        ).stdout.strip()
        for name in deployment.publishers
    ]
    deployment.run_command("owner", "rotate-signing-key", *KEY_OPTIONS)
    deployment.run_command(
        "owner",
        "retire-signing-keys",
        *KEY_OPTIONS,
        "--manifest",
        max(positions, key=lambda text: int(text.split(":")[0])),
    )
    deployment.run_command("owner", "publish", *KEY_OPTIONS, "--force", check=False)
    for name in deployment.publishers:
        for file_name in ("deployment.toml", "signing.key"):
            deployment.copy_file(f"owner/{file_name}", f"{name}/{file_name}")


def run_retirement(deployment):
    deployment.create_files()
    deployment.start_deployment()
    if deployment.put_record("dose", "5 mg") is None:
        raise SetupError(deployment.last_error)
    stop_publishers_during_switch(deployment)
    if not IS_CONTROL:
        retire_signing_key(deployment)
    deployment.start_nodes(*deployment.publishers)

    def try_edit():
        deployment.start_nodes(*deployment.list_exited_nodes())
        return deployment.put_record("dose", "2 mg", timeout_seconds=10)

    version = wait_until(try_edit, 30)
    if version is None:
        log_message("restarting all replicas")
        deployment.stop_nodes(*deployment.publishers, signal_number=signal.SIGKILL)
        deployment.start_nodes(*deployment.publishers)
        version = wait_until(try_edit, 20)
        log_message(deployment.read_log("publisher-0").splitlines()[-1])
    time.sleep(2)
    return (
        version is None,
        f"edit after the restart: version {version}; lookup: {deployment.get_record('dose') or deployment.last_error}",
    )


run_scenario(run_retirement)
