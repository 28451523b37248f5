"""F322: a leader that knows that most replicas have lost their disks exports an old version, also to a revoked credential.

Promises: E4 (a read includes every acknowledged edit), R2 (revocations return), R3 (no node serves below an acknowledged version).

Cause: the fix of F103. `compare_with_mirrors` begins the export session for any `PublisherLog::Complete`, which one
left-behind replica's mark yields. Unlike `has_quorum`, it ignores `are_most_marks_incomplete`.

With --control, the two replicas keep their disks.
"""

import time

from storage_cluster import Cluster, require_condition, run_scenario, run_tpir, wait_until


def run_export(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes(*cluster.publishers, *cluster.mirrors)
        cluster.wait_until_ready(*cluster.publishers, *cluster.mirrors)
        owner_options, former_config = (
            ("--config", cluster.get_config_path("publisher-0")),
            cluster.directory / "former.toml",
        )
        result = run_tpir("editor", "add", "former", "--output", former_config, *owner_options)
        require_condition(result.returncode == 0, result.stderr)
        old_version = require_condition(cluster.put_record("dose", "500 mg"), "the first put failed")
        has_version = wait_until(
            lambda: cluster.read_metric("publisher-2", "tpir_publisher_version") == old_version, 20
        )
        require_condition(has_version, f"publisher-2 lacks version {old_version}")
        time.sleep(2)
        cluster.stop_nodes("publisher-2", *cluster.mirrors[5:])
        version = require_condition(cluster.put_record("dose", "5 mg"), "the correction failed")
        result = run_tpir("editor", "revoke", "former", *owner_options)
        require_condition(result.returncode == 0, result.stderr)

        cluster.stop_nodes(*cluster.publishers[:2], *cluster.mirrors[:5])
        for name in [] if is_control else cluster.publishers[:2]:
            cluster.replace_disk(name)
        cluster.start_nodes(*cluster.publishers, *cluster.mirrors[5:])
        export_path = cluster.root_directory / "backup.jsonl"
        result = run_tpir("export", export_path, "--config", cluster.editor_config, timeout_seconds=40)
        is_stale = result.returncode == 0 and '"5 mg"' not in export_path.read_text()
        revoked_result = run_tpir("export", f"{export_path}.2", "--config", former_config, timeout_seconds=20)
        return is_stale or revoked_result.returncode == 0, (
            f"version {version} was acknowledged; the export exits with {result.returncode} "
            f"({(result.stdout + result.stderr).strip()}), lacks the correction: {is_stale}; "
            f"that of the revoked credential exits with {revoked_result.returncode}"
        )


run_scenario(run_export)
