"""Starts and stops tpir nodes in a temporary directory, and speaks raw HTTP/2 to them."""

import contextlib
import os
import queue
import re
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import urllib.error
import urllib.request
from pathlib import Path

TPIR = os.environ.get("TPIR", "tpir")
BASE_PORT = int(os.environ.get("BASE_PORT", "16000"))
IS_CONTROL = "--control" in sys.argv
ROLES = ("publisher", "mirror", "scan")
URL_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class SetupError(Exception):
    pass


def run_tpir(*arguments, check=True, timeout=120, prefix=()):
    command = [*prefix, TPIR, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, errors="replace", timeout=timeout)
    if check and result.returncode != 0:
        raise SetupError(f"{command} exited with {result.returncode}: {result.stderr[-500:]}")
    return result


def wait_until(predicate, timeout, interval=0.1):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if predicate():
            return True
        time.sleep(interval)
    return False


def enter_namespaces(*flags):
    """Executes this script again in the private namespaces that `flags` of unshare(1) select."""
    if os.environ.get("IN_PRIVATE_NAMESPACES"):
        return
    user_flags = [] if os.geteuid() == 0 else ["--map-root-user"]
    if subprocess.run(["unshare", *user_flags, *flags, "true"]).returncode != 0:
        print(f"set-up failed: unshare {flags} is not permitted")
        sys.exit(2)
    os.environ["IN_PRIVATE_NAMESPACES"] = "1"
    os.execvp("unshare", ["unshare", *user_flags, *flags, sys.executable, *sys.argv])


class Cluster:
    """Each node has the directory `directory / name`, and its name starts with its role."""

    def __init__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="tpir-"))
        self.processes = {}
        self.client_config = self.directory / "client.toml"
        self.editor_config = self.directory / "editor.toml"

    def create_local(self, *options):
        run_tpir(
            "cluster",
            "up",
            "--dir",
            self.directory,
            "--no-start",
            "--base-port",
            BASE_PORT,
            "--device",
            "cpu",
            *options,
            timeout=600,
        )

    def list_nodes(self, prefix=ROLES):
        return sorted(
            path.parent.name for path in self.directory.glob("*/config.toml") if path.parent.name.startswith(prefix)
        )

    def read_config(self, name):
        return tomllib.loads((self.directory / name / "config.toml").read_text())

    def edit_config(self, name, edit):
        path = self.directory / name / "config.toml"
        path.write_text(edit(path.read_text()))

    def use_default_core_share(self):
        for name in self.list_nodes("scan"):
            self.edit_config(name, lambda text: re.sub(r"core_share = .*\n", "", text))

    def get_address(self, name):
        host, port = self.read_config(name)["node"]["listen"].rsplit(":", 1)
        return host, int(port)

    def start_node(self, name, prefix=(), environment=None):
        with open(self.directory / name / "node.log", "ab") as log:
            command = [*prefix, TPIR, name.split("-")[0], "--config", self.directory / name / "config.toml"]
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, env=environment)

    def start_nodes(self, names=None, timeout=90):
        names = self.list_nodes() if names is None else names
        for name in names:
            self.start_node(name)
        if not wait_until(lambda: all(map(self.is_ready, names)), timeout, 0.3):
            raise SetupError(f"not ready after {timeout} s: {[name for name in names if not self.is_ready(name)]}")

    def stop_node(self, name, signal_number=signal.SIGKILL):
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        process.wait(30)

    def fetch_monitoring(self, name, path):
        address = self.read_config(name)["node"]["metrics_listen"]
        try:
            return URL_OPENER.open(f"http://{address}{path}", timeout=2).read().decode()
        except (urllib.error.URLError, OSError):
            return None

    def is_ready(self, name):
        return self.fetch_monitoring(name, "/readyz") is not None

    def get_metric(self, name, metric):
        values = re.findall(rf"^{metric}\{{.*\}} (\S+)$", self.fetch_monitoring(name, "/metrics") or "", re.MULTILINE)
        return sum(map(float, values)) if values else None

    def get_resident_mib(self, name):
        status = Path(f"/proc/{self.processes[name].pid}/status").read_text()
        return int(re.search(r"VmRSS:\s+(\d+)", status)[1]) >> 10

    def look_up(self, key="key-1", timeout=10, config=None):
        """Runs one `tpir get`. Returns `None` on success, and otherwise the refusal's text."""
        result = run_tpir("get", key, "--config", config or self.client_config, "--timeout", timeout, check=False)
        return None if result.returncode == 0 else result.stderr.strip()[:300]

    def close(self):
        for process in self.processes.values():
            process.kill()
        for process in self.processes.values():
            process.wait()
        shutil.rmtree(self.directory, ignore_errors=True)


def run_scenario(scenario):
    """`scenario(cluster)` returns whether the bug showed, and the last line of output."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster = Cluster()
    try:
        has_bug, summary = scenario(cluster)
    except (SetupError, subprocess.SubprocessError, OSError) as error:
        print(f"set-up failed: {error!r}")
        sys.exit(2)
    finally:
        cluster.close()
    print(("BUG: " if has_bug else "OK: ") + summary)
    sys.exit(int(has_bug))


def encode_varint(value):
    encoded = bytearray()
    while value >= 0x80:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes(encoded + bytes([value]))


def decode_varint(data, offset):
    value = shift = 0
    while data[offset] & 0x80:
        value, shift, offset = value | (data[offset] & 0x7F) << shift, shift + 7, offset + 1
    return value | data[offset] << shift, offset + 1


def connect_tls(address, protocol="h2", identity_directory=None):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols([protocol])
    if identity_directory:
        context.load_cert_chain(identity_directory / "node.crt", identity_directory / "node.key")
    connection = socket.create_connection(address, 10)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return context.wrap_socket(
        connection, server_hostname="peer.tpir.invalid" if identity_directory else "tpir.invalid"
    )


DATA, HEADERS, RST_STREAM, SETTINGS, PING, GOAWAY, WINDOW_UPDATE = 0, 1, 3, 4, 6, 7, 8
END_STREAM, ACK, END_HEADERS = 1, 1, 4


def encode_frame(frame_type, flags, stream_id, payload=b""):
    return len(payload).to_bytes(3, "big") + struct.pack(">BBI", frame_type, flags, stream_id) + payload


class Http2Connection:
    """A blocking HTTP/2 client for request bodies of up to 16 KiB. It ignores reply headers."""

    def __init__(self, address, stream_window_bytes=1 << 30, identity_directory=None):
        self.socket = connect_tls(address, identity_directory=identity_directory)
        self.next_stream_id, self.buffer = 1, b""
        self.socket.sendall(
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
            + encode_frame(SETTINGS, 0, 0, struct.pack(">HI", 4, stream_window_bytes))
            + encode_frame(WINDOW_UPDATE, 0, 0, struct.pack(">I", 1 << 30))
        )

    def encode_headers(self, path):
        stream_id, self.next_stream_id = self.next_stream_id, self.next_stream_id + 2
        block = b"\x83\x87\x04" + bytes([len(path)]) + path.encode() + b"\x01\x0ctpir.invalid"
        return stream_id, encode_frame(HEADERS, END_HEADERS, stream_id, block)

    def send_request(self, path, body):
        stream_id, headers = self.encode_headers(path)
        self.socket.sendall(headers + encode_frame(DATA, END_STREAM, stream_id, body))
        return stream_id

    def read_frame(self):
        while len(self.buffer) < 9 or len(self.buffer) < 9 + int.from_bytes(self.buffer[:3], "big"):
            chunk = self.socket.recv(1 << 16)
            if not chunk:
                raise ConnectionError("the server closed the connection")
            self.buffer += chunk
        end = 9 + int.from_bytes(self.buffer[:3], "big")
        (frame_type, flags, stream_id), payload = struct.unpack(">BBI", self.buffer[3:9]), self.buffer[9:end]
        self.buffer = self.buffer[end:]
        if frame_type in (SETTINGS, PING) and not flags & ACK:
            self.socket.sendall(encode_frame(frame_type, ACK, 0, payload if frame_type == PING else b""))
        return frame_type, flags, stream_id, payload

    def post(self, path, body):
        expected_stream_id, reply = self.send_request(path, body), b""
        while True:
            frame_type, flags, stream_id, payload = self.read_frame()
            if stream_id == expected_stream_id:
                reply += payload if frame_type == DATA else b""
                if frame_type == RST_STREAM or frame_type in (DATA, HEADERS) and flags & END_STREAM:
                    return reply


def compute_blake3(data):
    """Returns the BLAKE3 hash of at most 1,024 bytes."""
    initial = [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19]
    lanes = [
        (0, 4, 8, 12),
        (1, 5, 9, 13),
        (2, 6, 10, 14),
        (3, 7, 11, 15),
        (0, 5, 10, 15),
        (1, 6, 11, 12),
        (2, 7, 8, 13),
        (3, 4, 9, 14),
    ]
    chain, blocks = initial, [data[offset : offset + 64] for offset in range(0, len(data), 64)]
    for index, block in enumerate(blocks):
        words = struct.unpack("<16I", block.ljust(64, b"\0"))
        state = [*chain, *initial[:4], 0, 0, len(block), (index == 0) | 10 * (index == len(blocks) - 1)]
        for _ in range(7):
            for lane_index, (a, b, c, d) in enumerate(lanes):
                for word, shifts in zip(words[2 * lane_index :], ((16, 12), (8, 7))):
                    for target, addend, rotated, shift in ((a, b, d, shifts[0]), (c, d, b, shifts[1])):
                        state[target] = (state[target] + state[addend] + (word if target == a else 0)) & 0xFFFFFFFF
                        value = state[rotated] ^ state[target]
                        state[rotated] = (value >> shift | value << 32 - shift) & 0xFFFFFFFF
            words = [words[position] for position in (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)]
        chain = [state[position] ^ state[position + 8] for position in range(8)]
    return struct.pack("<8I", *chain)


def fetch_head(connection):
    """Returns the version, manifest hash, share size and row size of a scan server's newest records matrix."""
    reply = connection.post("/v1/head", b"")
    if b"tpir manifest" not in reply:
        raise SetupError(f"the head reply has no manifest: {reply[:100]}")
    length, offset = decode_varint(reply, decode_varint(reply, 2)[1] + 1)
    manifest = reply[offset : offset + length - 96]
    version, offset = decode_varint(manifest, len(b"tpir manifest") + 2 + 17)
    _, offset = decode_varint(manifest, offset + 32 + 17 + 1)
    group_count, offset = decode_varint(manifest, offset)
    row_block_count, _ = decode_varint(manifest, offset)
    return version, compute_blake3(manifest), group_count // 64 * 24, row_block_count * 64


def encode_query(version, manifest_hash, share, priority=255, is_full=False):
    return (
        bytes([2, priority])
        + encode_varint(version)
        + manifest_hash
        + bytes([0, is_full, 0])
        + encode_varint(len(share))
        + share
    )


class DelayProxy:
    """Forwards loopback TCP connections, and delays the server's bytes by `delay_seconds` and paces them at `bytes_per_second`."""

    def __init__(self, port, target_address):
        self.delay_seconds, self.bytes_per_second, self.target_address = 0.0, float("inf"), target_address
        self.listener = socket.create_server(("127.0.0.1", port))
        start_thread(self.accept_connections)

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection(self.target_address)
            except OSError:
                client.close()
                continue
            for source, target in ((client, server), (server, client)):
                target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                chunks = queue.SimpleQueue()
                start_thread(self.read_chunks, source, chunks, source is server)
                start_thread(self.write_chunks, target, chunks)

    def read_chunks(self, source, chunks, is_delayed):
        with contextlib.suppress(OSError):
            while chunk := source.recv(1 << 16):
                chunks.put((time.monotonic() + is_delayed * self.delay_seconds, chunk))
                time.sleep(is_delayed * len(chunk) / self.bytes_per_second)
        chunks.put(None)

    @staticmethod
    def write_chunks(target, chunks):
        with contextlib.suppress(OSError):
            while item := chunks.get():
                time.sleep(max(0, item[0] - time.monotonic()))
                target.sendall(item[1])
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread
