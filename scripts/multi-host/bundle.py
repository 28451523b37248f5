"""Creates the directory that every host gets: the binary, the corpus, and all nodes' keys and configurations."""

import shutil
import subprocess
from pathlib import Path
from typing import Any

from toml_files import merge_tables, write_toml
from topology import OPERATOR_IDS, Node, NodeRole, StepError, Topology, load_size


class Bundle:
    def __init__(self, directory: Path) -> None:
        self.directory = directory.resolve()
        self.binary = self.directory / "tpir"
        self.corpus = self.directory / "corpus.jsonl.gz"
        self.client_config = self.directory / "owner/keys/client.toml"
        self.editor_config = self.directory / "owner/keys/editor.toml"
        self.topology = Topology(load_size(self.directory / "size.toml"))
        self.host_names = (self.directory / "host-names.txt").read_text().split()

    def get_address(self, node: Node) -> str:
        return f"{self.host_names[node.host_index]}:{node.port}"

    def get_organisation_directory(self, operator_id: int | None) -> Path:
        return self.directory / (f"operator-{operator_id}" if operator_id else "owner")

    def get_node_directory(self, node: Node) -> Path:
        name = "mirror" if node.role == "mirror" else node.name
        return self.get_organisation_directory(node.operator_id) / "nodes" / name

    def run_tpir(self, *arguments: object) -> None:
        command = [str(argument) for argument in (self.binary, *arguments)]
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode:
            raise StepError(f"{' '.join(command)} exited with {result.returncode}: {result.stderr}")


def create_bundle(directory: Path, size_file: Path, binary: Path, corpus: Path, host_name_format: str) -> Bundle:
    host_count = len(Topology(load_size(size_file)).host_roles)
    directory.mkdir(parents=True)
    for source, name in (size_file, "size.toml"), (binary, "tpir"), (corpus, "corpus.jsonl.gz"):
        shutil.copy(source, directory / name)
    (directory / "host-names.txt").write_text("".join(host_name_format.format(i) + "\n" for i in range(host_count)))
    bundle = Bundle(directory)
    create_node_directories(bundle)
    for node in bundle.topology.nodes:
        if node.role in ("scan", "relay"):
            install_benchmark_chain(bundle, node)
    return bundle


def install_benchmark_chain(bundle: Bundle, node: Node) -> None:
    keys = bundle.get_organisation_directory(node.operator_id) / ("keys/relays" if node.role == "relay" else "keys")
    paths = ["--keys", keys, "--dir", bundle.get_node_directory(node)]
    host_name = bundle.host_names[node.host_index]
    bundle.run_tpir("operator", "benchmark-chain", *paths, "--role", node.role, "--host-name", host_name)


def describe_node(bundle: Bundle, node: Node) -> dict[str, Any]:
    """Returns the node's entry in its organisation's file."""
    topology, size, address = bundle.topology, bundle.topology.size, bundle.get_address(node)
    entry: dict[str, Any] = {"node": {"metrics_listen": f"127.0.0.1:{node.metrics_port}"}}
    entry |= {"url": f"https://{address}"} if node.role == "relay" else {"address": address}
    if node.role in ("scan", "relay"):
        # The benchmark's chain takes the place of a public one.
        entry |= {"name": node.name, "needs_public_certificate": False}
    if node.role == "relay":
        entry["relay"] = {"accepts_injected_faults": True}
    if node.role == "scan":
        entry["scan"] = {"shard": {"index": node.index % size.shard_count, "count": size.shard_count}}
        server_count = sum(other.host_index == node.host_index for other in topology.list_nodes("scan"))
        if server_count > 1:
            entry["scan"]["core_share"] = topology.get_core_count("operator") / server_count
    return merge_tables(entry, size.settings.get(node.role, {}))


def create_node_directories(bundle: Bundle) -> None:
    def describe_nodes(role: NodeRole, operator_id: int | None = None) -> list[dict[str, Any]]:
        nodes = [node for node in bundle.topology.list_nodes(role) if node.operator_id == operator_id]
        return [describe_node(bundle, node) for node in nodes]

    def apply_file(operator_id: int | None, document: dict[str, Any]) -> None:
        directory, kind = bundle.get_organisation_directory(operator_id), "operator" if operator_id else "owner"
        directory.mkdir(exist_ok=True)
        write_toml(directory / f"{kind}.toml", document)
        bundle.run_tpir(kind, "apply", directory / f"{kind}.toml")

    def apply_operator_files() -> None:
        for operator_id in OPERATOR_IDS:
            servers = describe_nodes("scan", operator_id)
            document = {
                "id": operator_id,
                "name": f"Operator {operator_id}",
                "deployment_file": "../owner/keys/deployment.toml",
                "browser_urls": [f"https://{server['address']}" for server in servers],
                "mirror": describe_nodes("mirror", operator_id)[0],
                "scan_servers": servers,
            }
            apply_file(operator_id, document)

    # The first pass writes the descriptors, and the second, with the deployment file, the nodes.
    apply_operator_files()
    descriptors = [f"../operator-{operator_id}/keys/descriptor.toml" for operator_id in OPERATOR_IDS]
    nodes = {"publishers": describe_nodes("publisher"), "relays": describe_nodes("relay")}
    apply_file(None, {"descriptors": descriptors, **nodes})
    apply_operator_files()
