"""F1240: an operator's revocation file without proofs of possession can name the keys of relays and of stopped nodes.

Promises: C13, B5, O14. Operator 7 issues certificates for other nodes' public keys and sends them as a `previous.crt` of
release 0.4.0. The owner revokes them with `--issuer 7`. The victims are the relays, or with --stopped, three stopped
scan servers, which then start again.

Cause: the command refuses only the keys that the publishers and the other operators' running nodes present.

--control sends only the operator's own former certificate.
"""

import subprocess
import sys
import time

from fixture.cluster import run_scenario
from fixture.relays import RelayedCluster
from fixture.scenario import IS_CONTROL, Verdict, require_commands, require_condition

HAS_STOPPED_VICTIMS = "--stopped" in sys.argv[1:]
KEY_OPTIONS = ("--keys", "keys/owner")
LOOKUP_COUNT = 3


def issue_certificate(cluster: RelayedCluster, name: str) -> str:
    """Returns a certificate from the CA of operator 7 for the public key that the node `name` presents."""

    def run_openssl(*arguments: str) -> str:
        return subprocess.check_output(["openssl", "x509", *arguments], cwd=cluster.directory, text=True)

    run_openssl("-in", f"{name}/node.crt", "-pubkey", "-noout", "-out", "victim.pem")
    (cluster.directory / "extensions.cnf").write_text("extendedKeyUsage = clientAuth, serverAuth\n")
    issuer_options = ("-CA", "keys/operator-7/ca.crt", "-CAkey", "keys/operator-7/ca.key")
    subject_options = ("-subj", "/CN=node", "-force_pubkey", "victim.pem", "-extfile", "extensions.cnf")
    return run_openssl("-new", *subject_options, *issuer_options)


def revoke_unproven_file(cluster: RelayedCluster) -> Verdict:
    require_commands("openssl")
    cluster.create_local("--synthetic", "200x100")
    own_name = cluster.list_scan_servers(7)[0]
    text = (cluster.directory / own_name / "node.crt").read_text()
    cluster.run_command("node", "renew", "--dir", own_name, "--keys", "keys/operator-7")
    cluster.start_all()
    reader_config = cluster.write_reader_config("reader", has_fallback=HAS_STOPPED_VICTIMS)
    require_condition(cluster.run_lookup("key-0", config_path=reader_config)["value"], "the first lookup failed")
    victims = cluster.list_scan_servers(1, 2, 3) if HAS_STOPPED_VICTIMS else cluster.relays
    if HAS_STOPPED_VICTIMS:
        cluster.terminate_nodes(*victims)
    if not IS_CONTROL:
        text += "".join(issue_certificate(cluster, name) for name in victims)
    (cluster.directory / "received.crt").write_text(text)

    arguments = ("owner", "revoke-certificate", *KEY_OPTIONS, "--issuer", 7, "received.crt")
    if cluster.run_command(*arguments, check=IS_CONTROL).returncode:
        return False, f"the owner's command refused the file: {cluster.last_error}"
    cluster.run_command("owner", "publish", *KEY_OPTIONS, check=False)
    cluster.start_nodes(*victims)
    time.sleep(20)
    replies = [cluster.run_lookup("key-0", "--timeout", 10, config_path=reader_config) for _ in range(LOOKUP_COUNT)]
    reasons = [reply["reason"] for reply in replies if reply["status"] == "refused"]
    return len(reasons) == LOOKUP_COUNT, f"{len(reasons)} of {LOOKUP_COUNT} lookups were refused {reasons[:1]}"


run_scenario(revoke_unproven_file, RelayedCluster())
