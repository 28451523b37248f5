"""With mirrors upgraded before their 0.2.0 publishers, restored backups lose an acknowledged edit and reuse its version number.

Promises: R2, R3, C8; K10. The three publishers and mirrors 1 to 3 are restored from file copies, marks included, while mirrors 4
and 5, which hold the edit, are down. Mirrors 6 and 7 were down during the edit.

Cause: a 0.2.0 leader trusts a copied mark and signs no acknowledgments. HeadClaims::get_status
(crates/core/replication/src/head_claims.rs) lets its confirmation outweigh the restored mirrors' own incomplete marks.

--control upgrades the publishers first.
"""

from deployment_fixture import *

OLD_BINARY = os.environ["TPIR_0_2_0"]
PUBLISHER_BINARY = TPIR if IS_CONTROL else OLD_BINARY


def stop_all_nodes(deployment):
    deployment.stop_nodes(*deployment.processes, signal_number=signal.SIGKILL)


def start_operators(deployment, operator_ids):
    deployment.start_nodes(
        *[f"{role}-{operator_id}" for operator_id in operator_ids for role in ("mirror", "scan")], binary=TPIR
    )


def put_checked(deployment, value):
    version = wait_until(lambda: deployment.put_record("dose", value, timeout_seconds=10), 40)
    if version is None:
        raise SetupError(deployment.last_error)
    return version


def run_restore(deployment):
    deployment.create_files()
    deployment.start_deployment()
    put_checked(deployment, "first")
    time.sleep(1)
    deployment.stop_nodes(*deployment.publishers)
    deployment.start_nodes(*deployment.publishers, binary=PUBLISHER_BINARY)
    # Beside publishers of 0.2.0, an upgraded mirror becomes intact only through five other mirrors.
    for operator_id in OPERATOR_IDS:
        deployment.stop_nodes(f"mirror-{operator_id}", f"scan-{operator_id}")
        start_operators(deployment, [operator_id])
        deployment.wait_for_readiness(f"mirror-{operator_id}")
    put_checked(deployment, "old")
    deployment.wait_for_readiness(*deployment.processes)
    time.sleep(1)
    stop_all_nodes(deployment)
    restored_names = deployment.publishers + deployment.mirrors[:3]
    for name in restored_names:
        shutil.copytree(deployment.directory / name, deployment.directory / f"backup-{name}")

    deployment.start_nodes(*deployment.publishers, binary=PUBLISHER_BINARY)
    start_operators(deployment, range(1, 6))
    version = put_checked(deployment, "new")
    stop_all_nodes(deployment)
    for name in restored_names:
        shutil.rmtree(deployment.directory / name)
        shutil.copytree(deployment.directory / f"backup-{name}", deployment.directory / name)
    deployment.start_nodes(*deployment.publishers, binary=PUBLISHER_BINARY)
    start_operators(deployment, (1, 2, 3, 6, 7))
    other_version = wait_until(lambda: deployment.put_record("other", "value", timeout_seconds=8), 15)

    start_operators(deployment, (4, 5))
    wait_until(lambda: deployment.put_record("last", "value", timeout_seconds=10), 40)
    time.sleep(3)
    early_record = deployment.get_record("dose", binary=TPIR)
    deployment.stop_nodes(*deployment.publishers)
    deployment.start_nodes(*deployment.publishers, binary=TPIR)
    wait_until(lambda: deployment.put_record("upgraded", "value", timeout_seconds=10), 40)
    record = wait_until(lambda: deployment.get_record("dose", binary=TPIR), 30)
    return (early_record is not None and early_record[1] != "new") or record is None or record[1] != "new", (
        f"'new' was acknowledged in version {version}; another edit got version {other_version}; lookups before and after the "
        f"upgrade of the publishers: {early_record}, {record}"
    )


run_scenario(run_restore, binary=OLD_BINARY, publisher_count=3)
