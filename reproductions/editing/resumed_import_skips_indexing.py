"""F288, C9 and E11 (F144 is incomplete): one corrected record keeps a resumed import from indexing all the others.

One operator's scan server is down. An import of 2,500 new titles is interrupted after its writes, an editor corrects one
of those records, and the import is run again. It exits with 0, attributes the unindexed records to "other imports", and
searches miss them for as long as the operator is down.

--control omits the correction.
"""

import signal
import subprocess
import time

from local_cluster import IS_CONTROL, TPIR, Cluster, SetupError, run_scenario

FRESHNESS_SECONDS = 65
CLINIC_ROWS = [{"key": f"clinic-{index}", "title": f"Clinic {index}", "value": "9-17"} for index in range(2600)]
GUIDE_ROWS = [{"key": f"guide-{index}", "title": f"Guide {index}", "value": "Text"} for index in range(2499)]
GUIDE_ROWS.append({"key": "anaphylaxis", "title": "Anaphylaxis", "value": "Call an ambulance."})


def is_searchable(cluster: Cluster) -> bool:
    result = cluster.run_command("search", "anaphylaxis", "--config", f"{cluster.directory}/client.toml", check=False)
    if result.returncode > 1:
        raise SetupError(f"the search exited with {result.returncode}: {result.stderr}")
    return "anaphylaxis\t" in result.stdout


def resume_import() -> tuple[bool, str]:
    with Cluster(CLINIC_ROWS) as cluster:
        arguments = ("import", cluster.write_feed(GUIDE_ROWS), "--import-id", "guides")
        cluster.kill_node("scan-7-r0-s0")
        process = subprocess.Popen([TPIR, *arguments, "--config", cluster.get_config_path("admin")])
        deadline = time.monotonic() + 100
        while len(cluster.export_records()[1]) < len(CLINIC_ROWS) + len(GUIDE_ROWS):
            if time.monotonic() > deadline:
                raise SetupError("the rows were not written within 100 s")
            time.sleep(0.05)
        process.send_signal(signal.SIGTERM)
        if process.wait() == 0:
            raise SetupError("the import has finished before the interruption")
        if not IS_CONTROL:
            cluster.run_as_editor("admin", "put", "guide-7", "--value", "Corrected text")
        print(cluster.run_as_editor("admin", *arguments).stderr)
        deadline = time.monotonic() + FRESHNESS_SECONDS
        while not is_searchable(cluster):
            if time.monotonic() > deadline:
                return True, f"{FRESHNESS_SECONDS} s after exit code 0, a search misses a record of the import"
            time.sleep(2)
    return False, "the search finds the record"


run_scenario(resume_import)
