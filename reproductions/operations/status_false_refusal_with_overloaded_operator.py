"""`tpir status` exits with 3, "Lookups are refused", while one operator replies `overloaded` and every real lookup succeeds.

Promises: O17 and O18; monitoring.md: "Faults do not change the exit code while lookups work". `tpir probe` sets
tpir_probe_lookups_refused from the same value, so any one operator can raise TpirLookupsRefused at will.

Cause: RecordingTransport (crates/owner/probe/src/reader.rs) makes two honest operators appear down until the first query.
When a member of the forced quorum replies `overloaded`, the reader refuses without trying those two, and run_reader reports
that refusal as the service's.

--control lets the same operator return wrong answers instead.
"""

from deployment_fixture import *

ROUND_COUNT = 20


def run_probes(deployment):
    deployment.run_command(
        "cluster", "up", "--dir", "cluster", "--synthetic", "2000x100", "--base-port", BASE_PORT, "--detach"
    )
    try:
        command = [
            os.environ["TPIR_HARNESS"],
            "lie",
            "--dir",
            "cluster",
            "--operators",
            "1",
            "--ports",
            str(BASE_PORT + 90),
            "--lie",
            "random-errors" if IS_CONTROL else "false-overload",
        ]
        deployment.processes["proxy"] = subprocess.Popen(command, cwd=deployment.directory, stderr=subprocess.DEVNULL)
        config = "cluster/client-with-liars.toml"
        if not wait_until((deployment.directory / config).exists, 20):
            raise SetupError("the proxy did not start")
        time.sleep(1)
        lookup_count, refusals = 0, []
        for index in range(ROUND_COUNT):
            lookup_count += deployment.get_record(f"key-{index}", config) is not None
            status = deployment.run_command("status", "--config", config, check=False)
            refusals += status.stdout.splitlines()[-1:] if status.returncode else []
    finally:
        deployment.run_command("cluster", "down", "--dir", "cluster", check=False)
    return bool(refusals), (
        f"{lookup_count} of {ROUND_COUNT} lookups succeeded; "
        f"status failed in {len(refusals)} of {ROUND_COUNT} rounds: {sorted(set(refusals))}"
    )


run_scenario(run_probes)
