"""A copy of a cluster that continues to sign with a key which the owner has retired. Needs root and nftables."""

import re
import shutil
import threading

from fixture.cluster import Cluster
from fixture.network_faults import replace_rules
from fixture.scenario import require_condition, wait_until

FORGED_VALUE = "forged"
MIN_FORGED_VERSION = 10**9
# Every connection of a process in this group reaches the copy, which has the same ports on another address.
GROUP_ID, ADDRESS = 6000, "127.0.0.2"


def wait_for_success(cluster: Cluster, *arguments: object, group_id: int | None = None) -> None:
    def has_succeeded() -> bool:
        return cluster.run_command(*arguments, check=False, timeout_seconds=200, group_id=group_id).returncode == 0

    require_condition(wait_until(has_succeeded, 60, 0.5), f"tpir {arguments} failed for 60 s")


def has_forged_version(cluster: Cluster, name: str) -> bool:
    return cluster.read_version(name) >= MIN_FORGED_VERSION


def rotate_signing_key(cluster: Cluster) -> None:
    """Follows the runbook's "Rotate the signing key" up to its edit."""
    for command in ("rotate-signing-key", "publish"):
        wait_for_success(cluster, "owner", command, "--keys", "keys/owner")
    for name in cluster.publishers:
        cluster.stop_nodes(name)
        cluster.copy_file("keys/owner/signing.key", name)
        cluster.start_and_wait(name)


def retire_signing_keys(cluster: Cluster) -> None:
    for command in ("retire-signing-keys", "publish"):
        wait_for_success(cluster, "owner", command, "--keys", "keys/owner")


class ForgedCluster(Cluster):
    def __init__(self, genuine: Cluster) -> None:
        """Copies `genuine`, whose nodes must be stopped, with every node's keys."""
        super().__init__()
        shutil.copytree(genuine.directory, self.directory, dirs_exist_ok=True)
        for path in self.directory.glob("*/config.toml"):
            path.write_text(path.read_text().replace('listen = "127.0.0.1:', f'listen = "{ADDRESS}:'))
        self.publishers, self.mirrors, self.scan_servers = genuine.publishers, genuine.mirrors, genuine.scan_servers
        self.environments, self.group_ids = genuine.environments, dict.fromkeys(self.list_nodes(), GROUP_ID)
        self.redirected_ports: set[str] = set()
        self.port_lock = threading.Lock()
        self.redirect_nodes([], False)

    def forge_records(self, keys: list[str]) -> None:
        """Overwrites `keys`, in versions that a recovery override puts above every genuine one."""
        for name in self.publishers:
            self.replace_disk(name)
        self.start_nodes(*self.publishers, *self.mirrors[:5])
        arguments = ("table", "recover", "--config", self.get_config_path(self.publishers[0]))

        def override_recovery() -> bool:
            output = self.run_command(*arguments, check=False, group_id=GROUP_ID).stdout
            if match := re.search(r"--accept-loss-after \d+", output):
                self.run_command(*arguments, *match[0].split(), check=False, group_id=GROUP_ID)
            return any(has_forged_version(self, name) for name in self.publishers)

        require_condition(wait_until(override_recovery, 60, 0.5), "the copy's recovery override failed")
        self.start_and_wait()
        for key in keys:
            options = ("--value", FORGED_VALUE, "--title", f"{key} {FORGED_VALUE}", "--config", self.editor_config)
            wait_for_success(self, "put", key, *options, group_id=GROUP_ID)

    def redirect_nodes(self, names: list[str], is_redirected: bool) -> None:
        """Sets whether new connections to the genuine nodes `names` reach their copies."""
        configs = "".join(self.get_config_path(name).read_text() for name in names)
        ports = set(re.findall(r'^(?:plaintext_)?listen = ".*:(\d+)"', configs, re.MULTILINE))
        with self.port_lock:
            self.redirected_ports = self.redirected_ports | ports if is_redirected else self.redirected_ports - ports
            matches = [f"meta skgid {GROUP_ID}", *(f"tcp dport {port}" for port in self.redirected_ports)]
            replace_rules("forgeries", "nat", (f"{match} dnat to {ADDRESS}" for match in matches))
