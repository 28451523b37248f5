"""F936, C13: after the upgrade, one lookup by root can refuse all later lookups of the user who owns the floor.

An unprivileged user has only those files of a floor that release 0.3.0 creates. Root runs `tpir get` with that configuration
before the user does.

--control leaves out root's lookup.
"""

import json
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from fixture.cluster import Cluster, run_scenario
from fixture.scenario import IS_CONTROL, TPIR, SkipError, Verdict, repeat_late_lookup, require_condition

USER_ID = 65534
OLD_FILE_NAMES = ("reader.floor", "reader.floor.lock")


def check_behavior(cluster: Cluster) -> Verdict:
    if os.geteuid() != 0:
        raise SkipError("running a command as another user needs root")
    cluster.create_local("--synthetic", "100x100")
    cluster.start_and_wait()
    # The TMPDIR of run.py has mode 700, so USER_ID cannot traverse it.
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        config_path = shutil.copy(cluster.write_client_config("reader"), directory)
        program = shutil.copy(TPIR, directory)
        for owned_path in (directory, config_path):
            os.chown(owned_path, USER_ID, USER_ID)

        def run_lookup(user_id: int) -> str:
            version = str(cluster.put_record("dose", "500 mg"))
            command = [program, "get", "dose", "--json", "--min-version", version, "--config", config_path]
            result = subprocess.run(command, user=user_id, umask=0o022, capture_output=True, text=True, timeout=90)
            reply = json.loads(result.stdout or "{}")
            return str(reply.get("code", reply.get("status", result.stderr)))

        def look_up_record(user_id: int) -> str:
            return repeat_late_lookup(lambda: run_lookup(user_id))

        def require_lookup(user_id: int) -> None:
            code = look_up_record(user_id)
            require_condition(code == "found", f"the first lookup of user {user_id} ended with {code}")

        require_lookup(USER_ID)
        for path in Path(directory).glob("reader.floor*"):
            if path.name not in OLD_FILE_NAMES:
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        if not IS_CONTROL:
            require_lookup(0)
        codes = [look_up_record(USER_ID) for _ in range(3)]
    return any(code != "found" for code in codes), f"the user's lookups ended with {codes}"


run_scenario(check_behavior, Cluster())
