"""F646, O13 (the fix of F446 is incomplete): repeating an interrupted `rotate-root-key` leaves client.toml with the old root.

The repetition fails with "is not the current root key", because RootSigner::open checks the key before it completes the
files. `owner publish` then succeeds, and readers of the distributed client.toml still trust the former root key. Needs strace.

--control kills the command before its first rename instead of its third.
"""

import signal
import tomllib

from deployment_fixture import IS_CONTROL, Deployment, SetupError, log_message, run_scenario


def run_rotation(deployment: Deployment) -> tuple[bool, str]:
    deployment.create_files()
    deployment.start_deployment()
    arguments = ("owner", "rotate-root-key", "--keys", "owner", "--new-root-key", "new-root.key")
    injection = f"inject=rename,renameat,renameat2:error=EIO:signal=KILL:when={1 if IS_CONTROL else 3}"
    result = deployment.run_command("-e", injection, deployment.binary, *arguments, binary="strace", check=False)
    if result.returncode != -signal.SIGKILL:
        raise SetupError(f"strace exited with {result.returncode}: {result.stderr[-300:]}")
    log_message("repetition:", deployment.run_command(*arguments, check=False).stderr.strip())
    deployment.run_command("owner", "publish", "--keys", "owner")
    published_chain, client_chain = (
        tomllib.loads((deployment.directory / "owner" / file_name).read_text())["root_chain"]
        for file_name in ("deployment.toml", "client.toml")
    )
    is_outdated = published_chain != client_chain
    return is_outdated, f"client.toml {'lacks' if is_outdated else 'has'} the published rotation"


run_scenario(run_rotation, publisher_count=1)
