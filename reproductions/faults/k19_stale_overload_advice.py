"""B5, C13 (K19): a long-lived client refuses as `overloaded` for 1 s after all operators have become honest again.

Three operators advise the highest `min-priority`, and then stop lying. `RetryPolicy::decide_next_step` (client/src/sans_io/retry.rs)
obeys advice for `MAX_SHEDDING_ADVICE_AGE` without asking again. With `--control`, only two operators lie.
"""

import time

from tpir_cluster import BASE_PORT, Cluster, TcpProxy, create_records, import_bindings, replace_address, run_scenario


def check_lookups(is_control):
    with Cluster(create_records()) as cluster:
        tpir = import_bindings(cluster)
        cluster.start_nodes()
        operators = [6, 7] if is_control else [5, 6, 7]
        liar_process, config_file = cluster.start_liars(operators, "false-min-priority", BASE_PORT + 200)
        proxies = [TcpProxy(BASE_PORT + 210 + index, BASE_PORT + 200 + index) for index in range(len(operators))]
        for proxy in proxies:
            replace_address(config_file, proxy.target_port, proxy.address)
        client = tpir.Client.from_config_file(str(config_file))

        def get_refusal_code():
            try:
                client.get("key-1")
            except tpir.RefusalError as refusal:
                return refusal.code

        refusal_times_s = []
        # The lie ends just after the client has heard it once more.
        for _ in range(300):
            started_s = time.monotonic()
            if get_refusal_code() == "overloaded" and time.monotonic() - started_s > 0.002:
                break
            time.sleep(0.02)
        for proxy, operator in zip(proxies, operators):
            proxy.target_port = cluster.list_nodes(operator, role="scan")[0].port
        liar_process.kill()
        liar_process.wait()
        ended_s = time.monotonic()
        while (elapsed_s := time.monotonic() - ended_s) < 3:
            if get_refusal_code() == "overloaded":
                refusal_times_s.append(elapsed_s)
            time.sleep(0.01)
        return bool(refusal_times_s), (
            f"{len(refusal_times_s)} lookups refused as overloaded by seven honest, idle operators, "
            f"up to {max(refusal_times_s, default=0):.2f} s after the lie ended"
        )


run_scenario(check_lookups)
