"""A copy of a cluster that continues to sign with a key which the owner has retired. Needs root and nftables."""

import copy
import re
import shutil
import subprocess
import threading

from tpir_cluster import TPIR, Cluster, Node, require_condition, wait_until

FORGED_VALUE = "forged"
MIN_FORGED_VERSION = 10**9
# Every connection of a process in this group reaches the copy, which has the same ports on another address.
GROUP_ID, ADDRESS = 6000, "127.0.0.2"


def run_command(*arguments: object, group_id: int | None = None) -> subprocess.CompletedProcess[str]:
    return subprocess.run([TPIR, *map(str, arguments)], capture_output=True, text=True, group=group_id, timeout=200)


def wait_for_success(*arguments: object, group_id: int | None = None) -> None:
    has_succeeded = wait_until(lambda: run_command(*arguments, group_id=group_id).returncode == 0, 60, 0.5)
    require_condition(has_succeeded, f"tpir {arguments} failed for 60 s")


def has_forged_version(node: Node) -> bool:
    return (node.fetch_metric(f"tpir_{node.role}_version") or 0) >= MIN_FORGED_VERSION


def rotate_signing_key(cluster: Cluster) -> None:
    """Follows the runbook's "Rotate the signing key" up to its edit."""
    key_directory = cluster.directory / "keys/owner"
    wait_for_success("owner", "rotate-signing-key", "--keys", key_directory)
    wait_for_success("owner", "publish", "--keys", key_directory)
    for node in cluster.publishers:
        node.stop_process()
        shutil.copy(key_directory / "signing.key", node.directory)
        cluster.start_nodes([node])


def retire_signing_keys(cluster: Cluster) -> None:
    for command in ("retire-signing-keys", "publish"):
        wait_for_success("owner", command, "--keys", cluster.directory / "keys/owner")


class ForgedCluster:
    def __init__(self, genuine: Cluster) -> None:
        """Copies `genuine`, whose nodes must be stopped, with every node's keys."""
        self.cluster = copy.copy(genuine)
        self.cluster.directory = shutil.copytree(genuine.directory, genuine.root_directory / "forged")
        for path in self.cluster.directory.glob("*/config.toml"):
            path.write_text(path.read_text().replace('listen = "127.0.0.1:', f'listen = "{ADDRESS}:'))
        self.cluster.nodes = [
            Node(self.cluster.directory, node.name, node.role, node.operator) for node in genuine.nodes
        ]
        for node in self.cluster.nodes:
            node.group_id = GROUP_ID
        self.redirected_ports: set[str] = set()
        self.port_lock = threading.Lock()
        self.redirect_nodes([], False)

    def stop_nodes(self) -> None:
        for node in self.cluster.nodes:
            node.stop_process()

    def forge_records(self, keys: list[str]) -> None:
        """Overwrites `keys`, in versions that a recovery override puts above every genuine one."""
        cluster, publishers = self.cluster, self.cluster.list_nodes(role="publisher")
        for node in publishers:
            node.replace_disk()
        for node in publishers + cluster.list_nodes(role="mirror")[:5]:
            node.start_process()
        arguments = ("table", "recover", "--config", publishers[0].config_file)

        def override_recovery() -> bool:
            if match := re.search(r"--accept-loss-after \d+", run_command(*arguments, group_id=GROUP_ID).stdout):
                run_command(*arguments, *match[0].split(), group_id=GROUP_ID)
            return any(map(has_forged_version, publishers))

        require_condition(wait_until(override_recovery, 60, 0.5), "the copy's recovery override failed")
        cluster.start_nodes()
        for key in keys:
            options = ("--value", FORGED_VALUE, "--title", f"{key} {FORGED_VALUE}")
            wait_for_success("put", key, *options, "--config", cluster.directory / "editor.toml", group_id=GROUP_ID)

    def redirect_nodes(self, nodes: list[Node], is_redirected: bool) -> None:
        """Sets whether new connections to the genuine `nodes` reach their copies."""
        pattern = r'^(?:plaintext_)?listen = ".*:(\d+)"'
        ports = {port for node in nodes for port in re.findall(pattern, node.config_file.read_text(), re.MULTILINE)}
        with self.port_lock:
            self.redirected_ports = self.redirected_ports | ports if is_redirected else self.redirected_ports - ports
            matches = [f"meta skgid {GROUP_ID}", *(f"tcp dport {port}" for port in self.redirected_ports)]
            rules = "".join(f"{match} dnat to {ADDRESS}\n" for match in matches)
            chain = f"chain output {{\ntype nat hook output priority -100;\n{rules}}}"
            script = f"table ip forgeries\ndelete table ip forgeries\ntable ip forgeries {{\n{chain}\n}}"
            subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
