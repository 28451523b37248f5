"""SIGHUP replaces a scan server's valid public certificate by an expired one, which every browser refuses.

Promise: O6 (SIGHUP keeps the old certificate if the new one is invalid).
Cause: Certificates::reload (crates/core/server-runtime/src/certificates.rs) checks the validity period of node.identity,
but only parses the certificate of public_identity.

Needs `openssl` and `faketime`. With --control, the second certificate is valid.
"""

import signal
import socket
import ssl
import subprocess
import time

from local_cluster import IS_CONTROL, SetupError, require_success, run_main, start_cluster

NODE_NAME, HOST_NAME = "scan-1-r0-s0", "lookup.example"


def create_certificate(directory, clock_offset):
    """Writes a self-signed certificate that is valid for 90 days from clock_offset, and returns its PEM text."""
    subprocess.run(
        [
            "faketime",
            "-f",
            clock_offset,
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "rsa:2048",
            "-nodes",
            "-days",
            "90",
            "-subj",
            f"/CN={HOST_NAME}/O={clock_offset.strip('+-')}",
            "-addext",
            f"subjectAltName=DNS:{HOST_NAME}",
            "-keyout",
            directory / "privkey.pem",
            "-out",
            directory / "fullchain.pem",
        ],
        check=True,
        capture_output=True,
    )
    return (directory / "fullchain.pem").read_text()


def get_handshake_error(port, trusted_pem):
    context = ssl.create_default_context(cadata=trusted_pem)
    try:
        with context.wrap_socket(socket.create_connection(("127.0.0.1", port), 10), server_hostname=HOST_NAME):
            return None
    except ssl.SSLCertVerificationError as error:
        return error.verify_message


def check_reload():
    with start_cluster() as cluster:
        directory = cluster.directory / NODE_NAME
        trusted_pem = create_certificate(directory, "-1d")
        with (directory / "config.toml").open("a") as file:
            file.write('\n[node.public_identity]\ncertificate_file = "fullchain.pem"\nkey_file = "privkey.pem"\n')
        cluster.stop_node(NODE_NAME)
        require_success(cluster.start_nodes())
        port = int(cluster.read_config(NODE_NAME)["node"]["listen"].rsplit(":", 1)[1])
        time.sleep(2)
        if error := get_handshake_error(port, trusted_pem):
            raise SetupError(f"the handshake fails before the reload: {error}")

        trusted_pem += create_certificate(directory, "-2d" if IS_CONTROL else "-100d")
        cluster.send_signal(NODE_NAME, signal.SIGHUP)
        time.sleep(2)
        error = get_handshake_error(port, trusted_pem)
        return error is not None, f"the handshake after the reload: {error or 'succeeds'}"


run_main(check_reload)
