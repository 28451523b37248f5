"""`tpir cluster down` kills unrelated processes if the cluster was started in another PID namespace.

Promise: O3. The cluster runs in a container whose directory is shared with the host, and `down` runs on the host.

Cause: Process::find_pid (crates/deploy/src/local/process.rs) trusts the number in the pid file whenever the file is locked.
The lock shows that the node runs, but not that the number names it in the caller's namespace.

Needs root. The script runs in a PID namespace of its own. --control leaves only stale pid files, which name the same processes.
"""

from deployment_fixture import *

UNSHARE_COMMAND = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]


def run_shutdown(deployment):
    unrelated_processes = [subprocess.Popen(["sleep", "170"]) for _ in range(400)]
    start_command = f'"$0" cluster up --dir cluster --synthetic 200x100 --device cpu --base-port {BASE_PORT} --detach && touch ready && sleep 150'
    container = subprocess.Popen(
        [*UNSHARE_COMMAND, "sh", "-c", start_command, TPIR], cwd=deployment.directory, stdout=subprocess.DEVNULL
    )
    deployment.processes["container"] = container
    if not wait_until((deployment.directory / "ready").exists, 60):
        raise SetupError("the cluster did not start within 60 s")
    if IS_CONTROL:
        deployment.stop_nodes("container", signal_number=signal.SIGKILL)
        time.sleep(2)
        deployment.run_command("cluster", "status", "--dir", "cluster", check=False)
        deployment.run_command("cluster", "up", "--dir", "cluster", "--detach")
    result = deployment.run_command("cluster", "down", "--dir", "cluster", check=False)
    killed_count = sum(process.poll() is not None for process in unrelated_processes)
    return (
        killed_count > 0,
        f"{killed_count} unrelated processes were killed; exit code {result.returncode}: {result.stderr.strip()}",
    )


if os.getpid() != 1:
    os.execvp("unshare", [*UNSHARE_COMMAND, sys.executable, *sys.argv])
run_scenario(run_shutdown)
