"""F936, C13: after the upgrade, one lookup by root can refuse all later lookups of the user who owns the floor.

An unprivileged user has a floor of release 0.3.0. Root runs the new `tpir get` with that configuration before the user does.

--control runs root's lookup with release 0.3.0.
"""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from client_test_support import IS_CONTROL, TPIR, run_main, start_cluster

USER_ID = 65534


def check_behavior() -> tuple[bool, str]:
    # The TMPDIR of run.py has mode 700, so USER_ID cannot traverse it.
    with start_cluster("--synthetic", "100x100") as cluster, tempfile.TemporaryDirectory(dir="/tmp") as directory:
        config_path = shutil.copy(cluster.write_client_config("reader"), directory)
        old_program = shutil.copy(os.environ["TPIR_0_3_0"], Path(directory) / "tpir-old")
        new_program = shutil.copy(TPIR, Path(directory) / "tpir-new")
        for path in (directory, config_path):
            os.chown(path, USER_ID, USER_ID)

        def look_up_record(program: Path | str, user_id: int) -> subprocess.CompletedProcess:
            version = cluster.put_record("dose", "500 mg")
            command = [str(program), "get", "dose", "--min-version", str(version), "--config", str(config_path)]
            return subprocess.run(command, user=user_id, umask=0o022, capture_output=True, text=True, timeout=90)

        for program, user_id in ((old_program, USER_ID), (old_program if IS_CONTROL else new_program, 0)):
            if (result := look_up_record(program, user_id)).returncode != 0:
                raise RuntimeError(f"the lookup of user {user_id} failed: {result.stderr}")
        results = [look_up_record(new_program, USER_ID) for _ in range(3)]
    exit_codes = [result.returncode for result in results]
    return any(exit_codes), f"the user's lookups exited with {exit_codes}: {results[-1].stderr.strip()}"


run_main(check_behavior)
