"""F1238: a scan server whose `mirror_address` setting names its operator's former mirror serves stale records.

Promises: B3, C9, O15. Operators 1 to 3 move their mirrors, and leave the former ones running. A partition separates
those and the mirrors of operators 6 and 7 from the others. The new mirrors and those of operators 4 and 5 acknowledge a put.

Cause: no root document changes that setting (`MirrorLink`), so the receipts come from mirrors that feed no scan server.

--control omits the setting, so the scan servers follow the root document.
"""

import time

from fixture.cluster import run_scenario
from fixture.deployment import DESCRIPTOR_PATHS, KEY_OPTIONS, MIRROR_PORT_OFFSET, Deployment, format_address
from fixture.network_faults import assign_group_ids, block_connections, enter_network_namespace
from fixture.scenario import IS_CONTROL, Verdict, require_condition

MOVED_OPERATOR_IDS = (1, 2, 3)
NEW_PORT_OFFSET, NEW_METRICS_PORT_OFFSET, NEW_GROUP_ID = 100, 110, 6000
WAIT_SECONDS = 65


def move_mirrors(deployment: Deployment) -> list[str]:
    """Returns the names of the new mirrors."""
    names = [f"mirror-{operator_id}-new" for operator_id in MOVED_OPERATOR_IDS]
    for operator_id in MOVED_OPERATOR_IDS:
        path = deployment.directory / DESCRIPTOR_PATHS[operator_id - 1]
        addresses = (format_address(offset + operator_id) for offset in (MIRROR_PORT_OFFSET, NEW_PORT_OFFSET))
        path.write_text(path.read_text().replace(next(addresses), next(addresses)))
    deployment.run_command("owner", "update", *KEY_OPTIONS, *DESCRIPTOR_PATHS[: len(names)])
    for operator_id, name in zip(MOVED_OPERATOR_IDS, names, strict=True):
        options = ("--keys", f"operator-{operator_id}", "--deployment", "owner/deployment.toml", "--dir", name)
        listen_options = ("--listen", format_address(NEW_PORT_OFFSET + operator_id))
        metrics_options = ("--metrics-listen", format_address(NEW_METRICS_PORT_OFFSET + operator_id))
        deployment.run_command("node", "create", "mirror", *options, *listen_options, *metrics_options)
        deployment.group_ids[name] = NEW_GROUP_ID + operator_id
        deployment.initialize_node(name)
    deployment.start_and_wait(*names)
    for name in deployment.publishers + deployment.mirrors[len(names) :]:
        deployment.copy_file("owner/deployment.toml", f"{name}/deployment.toml")
        deployment.restart_node(name)
    deployment.run_command("owner", "publish", *KEY_OPTIONS)
    time.sleep(6)
    return names


def partition_after_move(deployment: Deployment) -> Verdict:
    enter_network_namespace()
    deployment.create_files(1)
    for operator_id in () if IS_CONTROL else MOVED_OPERATOR_IDS:
        path = deployment.get_config_path(f"scan-{operator_id}")
        setting = f'mirror_address = "{format_address(MIRROR_PORT_OFFSET + operator_id)}"'
        require_condition("[scan]\n" in path.read_text(), f"{path} has no table [scan]")
        path.write_text(path.read_text().replace("[scan]\n", f"[scan]\n{setting}\n"))
    assign_group_ids(deployment)
    deployment.start_and_wait()
    deployment.wait_for_mirrors(deployment.put_record("dose", "5000 mg"))
    new_mirrors = move_mirrors(deployment)

    isolated_mirrors = deployment.mirrors[:3] + deployment.mirrors[5:]
    others = deployment.publishers + new_mirrors + deployment.mirrors[3:5]
    links = [(source, target) for source in isolated_mirrors for target in others]
    block_connections(deployment, links + [(target, source) for source, target in links])
    version = deployment.try_put_record("dose", "5 mg")
    if version is None:
        return False, "the put is not acknowledged"
    time.sleep(WAIT_SECONDS)
    reply = deployment.run_lookup("dose")
    return reply["value"] == "5000 mg", (
        f"'5 mg' was acknowledged in version {version}; {WAIT_SECONDS} s later the lookup is {reply['status']} with "
        f"{reply['value']!r} at version {reply.get('version')}"
    )


run_scenario(partition_after_move, Deployment())
