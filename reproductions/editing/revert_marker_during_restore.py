"""F449, E14 and E20: a restore publishes an edit that is reverted while it runs, and lists nothing.

The export has the dose of a bad import, which a second import has replaced. Its revert thus writes only a marker, and
remove_corrected_edits disregards that. SIGSTOP holds the restore after its comparison, as a long file would.

--control reverts before the restore starts.
"""

import signal
import subprocess

from local_cluster import IS_CONTROL, TPIR, Cluster, SetupError, run_scenario


def restore_export() -> tuple[bool, str]:
    with Cluster([{"key": "dose", "value": "500 mg"}]) as cluster:
        export_path = cluster.create_file_path("jsonl")
        path = cluster.write_feed([{"key": "dose", "value": "5000 mg"}])
        cluster.run_as_editor("admin", "import", path, "--import-id", "first")
        version = cluster.run_for_version("admin", "export", export_path)
        cluster.run_as_editor("admin", "import", cluster.write_feed([{"key": "dose", "value": "650 mg"}]))
        if IS_CONTROL:
            cluster.run_as_editor("admin", "revert", "first")
        options = ["--keep-edits-after", str(version), "--delete-missing", "--delete-missing-titles"]
        command = [TPIR, "import", export_path, *options, "--config", cluster.get_config_path("admin")]
        with subprocess.Popen(["nice", "-n19", *command], stderr=subprocess.PIPE, text=True) as process:
            assert process.stderr
            next(line for line in process.stderr if line.startswith("import id"))
            process.send_signal(signal.SIGSTOP)
            try:
                if cluster.look_up_value("dose") != "650 mg" and not IS_CONTROL:
                    raise SetupError("the restore wrote the record before SIGSTOP arrived")
                if not IS_CONTROL:
                    cluster.run_as_editor("admin", "revert", "first")
            finally:
                process.send_signal(signal.SIGCONT)
            process.communicate()
        value = cluster.look_up_value("dose")
    return value == "5000 mg", f"the restore exits with {process.returncode}, and a reader gets {value!r}"


run_scenario(restore_export)
