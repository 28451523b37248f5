"""Step 1 of "If versions were forged" itself makes the forgery permanent, if the leader is stopped first.

Promise: O12 ("After a forgery, the procedure returns nodes to the genuine table"); K7. No publisher has adopted the forgery when
the procedure starts. The replicas are stopped one second apart, as on separate hosts. The runbook names no order.

Cause: on SIGTERM the leader transfers leadership (Member::leave_group), and compare_with_mirrors
(crates/owner/publisher/src/leader/mirror_comparison.rs) adopts the mirrors' newer version, although the new leader followed the old one
and its complete Raft log shows that the group never signed it. find-manifest then reports a descendant of the forgery. The restore
of step 5 is refused, because the history has a gap.

A copy of the deployment, with the same key, makes the forgery, and operator 7 serves it. --control stops the leader last.
"""

from deployment_fixture import *

KEY_OPTIONS = ("--keys", "owner")
EDITOR_OPTIONS = ("--config", "owner/editor.toml")
GENUINE_VALUE = "5 mg"


def create_forgery(deployment):
    """Runs a copy of the stopped deployment, and keeps its mirror 7 as `forged-mirror`. Returns the forged version."""
    genuine_directory = deployment.directory
    with tempfile.TemporaryDirectory() as directory:
        deployment.directory = Path(shutil.copytree(genuine_directory, Path(directory) / "copy"))
        try:
            deployment.start_deployment()
            deployment.run_command(
                "editor", "add", "thief", "--output", "thief.toml", "--config", "publisher-0/config.toml"
            )
            version = [deployment.put_record("dose", "500 mg") for _ in range(3)][-1]
            time.sleep(1)
        finally:
            deployment.stop_nodes(*deployment.processes, signal_number=signal.SIGKILL)
            copy_directory, deployment.directory = deployment.directory, genuine_directory
        shutil.copytree(copy_directory / "mirror-7", genuine_directory / "forged-mirror")
    return version


def wait_for_mirrors(deployment, version):
    if not wait_until(
        lambda: all(
            (deployment.read_metric(name, "tpir_mirror_version") or 0) >= version for name in deployment.mirrors
        ),
        80,
    ):
        raise SetupError(f"the mirrors did not reach version {version}")


def run_procedure(deployment):
    deployment.create_files()
    deployment.start_deployment()
    export_version = deployment.put_record("dose", GENUINE_VALUE)
    deployment.run_command("export", "good.jsonl", *EDITOR_OPTIONS)
    wait_for_mirrors(deployment, export_version)
    deployment.stop_nodes(*deployment.processes, signal_number=signal.SIGKILL)
    forged_version = create_forgery(deployment)
    deployment.start_deployment()
    wait_for_mirrors(deployment, export_version + 100)
    time.sleep(1)
    deployment.stop_nodes("mirror-7")
    shutil.rmtree(deployment.directory / "mirror-7")
    (deployment.directory / "forged-mirror").rename(deployment.directory / "mirror-7")
    deployment.start_nodes("mirror-7")
    wait_for_mirrors(deployment, forged_version)
    if any(deployment.read_metric(name, "tpir_publisher_version") >= forged_version for name in deployment.publishers):
        raise SetupError("a publisher adopted the forgery before the procedure")

    leader = wait_until(deployment.find_leader, 20)
    for name in sorted(deployment.publishers, key=lambda name: (name == leader) == IS_CONTROL):
        deployment.stop_nodes(name)
        time.sleep(1)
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
    deployment.start_nodes(*deployment.publishers)

    def try_edit():
        deployment.start_nodes(*deployment.list_exited_nodes())
        return deployment.put_record("other", "value", timeout_seconds=5)

    if not wait_until(try_edit, 40):
        raise SetupError(deployment.last_error)
    editors = deployment.run_command("editor", "list", "--config", "publisher-0/config.toml").stdout.split()
    if any("adopted a newer version from a mirror" in deployment.read_log(name) for name in deployment.publishers):
        restore = deployment.run_command(
            "import",
            "good.jsonl",
            "--keep-edits-after",
            export_version,
            "--delete-missing",
            "--delete-missing-titles",
            *EDITOR_OPTIONS,
            check=False,
        )
        log_message("step 5:", restore.returncode, restore.stderr.strip().splitlines()[-1:])
    time.sleep(3)
    record = wait_until(lambda: deployment.get_record("dose"), 20)
    if record is None:
        raise SetupError(deployment.last_error)
    return record[1] != GENUINE_VALUE or "thief" in editors, f"after the procedure: lookup {record}; editors {editors}"


run_scenario(run_procedure)
