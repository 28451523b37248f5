"""A proxy that forwards the clients' bytes unchanged, and records their HTTP/1.1 and HTTP/2 exchanges.

Usage: tap.py LISTENERS_JSON OUTPUT_FILE. Each line of standard input is a JSON list of the nodes whose answers to corrupt.
"""

import asyncio
import json
import random
import ssl
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import hpack

HTTP2_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
DATA, HEADERS, RST_STREAM, CONTINUATION = 0, 1, 3, 9
END_STREAM, END_HEADERS, PADDED, PRIORITY = 1, 4, 8, 32
# Servers must not log this address.
SOURCE_ADDRESS = "127.77.66.55"
REPLY_PREFIX_BYTES = 128
# This offset of a reply is past the envelope, and inside every answer.
CORRUPTED_OFFSET = 1200

corrupted_nodes: set[str] = set()
output_file = Path(sys.argv[2]).open("w", buffering=1)


@dataclass
class Exchange:
    sent_at: float
    path: str = ""
    headers: str = ""
    body: bytes = b""
    reply_prefix: bytes = b""
    reply_bytes: int = 0
    uploaded_at: float | None = None
    is_corrupted: bool = False


class Connection:
    """Parses both directions of one connection."""

    def __init__(self, labels: dict[str, str]) -> None:
        self.labels = labels
        self.request_buffer, self.reply_buffer, self.header_block = b"", bytearray(), b""
        self.is_http2: bool | None = None
        self.decoder = hpack.Decoder()
        self.exchanges: dict[int, Exchange] = {}
        # HTTP/1.1: the rest of the current body or chunk, or None before the headers.
        self.remaining_bytes: int | None = None
        self.is_chunked = False

    def write_event(self, kind: str, **fields: Any) -> None:
        output_file.write(json.dumps({"kind": kind, "time": time.monotonic(), **self.labels, **fields}) + "\n")

    def finish_exchange(self, stream_id: int, outcome: str) -> None:
        if exchange := self.exchanges.pop(stream_id, None):
            fields = vars(exchange) | {"body": exchange.body.hex(), "reply_prefix": exchange.reply_prefix.hex()}
            self.write_event("request", outcome=outcome, **fields)

    def record_reply_data(self, stream_id: int, start: int, end: int) -> None:
        """Counts `reply_buffer[start:end]` as body, and flips one bit of it if the node is in `corrupted_nodes`."""
        if not (exchange := self.exchanges.get(stream_id)):
            return
        index = start + CORRUPTED_OFFSET - exchange.reply_bytes
        if self.labels["node"] in corrupted_nodes and exchange.path.endswith("/query") and start <= index < end:
            self.reply_buffer[index] ^= 1 << random.randrange(8)
            exchange.is_corrupted = True
        exchange.reply_prefix = (exchange.reply_prefix + bytes(self.reply_buffer[start:end]))[:REPLY_PREFIX_BYTES]
        exchange.reply_bytes += end - start

    def process_request_bytes(self, data: bytes) -> bytes:
        self.request_buffer += data
        if self.is_http2 is None and len(self.request_buffer) >= len(HTTP2_PREFACE):
            self.is_http2 = self.request_buffer.startswith(HTTP2_PREFACE)
            self.request_buffer = self.request_buffer.removeprefix(HTTP2_PREFACE)
        while self.is_http2 and len(self.request_buffer) >= (end := 9 + int.from_bytes(self.request_buffer[:3])):
            frame, self.request_buffer = self.request_buffer[:end], self.request_buffer[end:]
            self.parse_request_frame(frame[3], frame[4], int.from_bytes(frame[5:9]), frame[9:])
        if self.is_http2 is False:
            self.parse_http1_request()
        return data

    def parse_request_frame(self, kind: int, flags: int, stream_id: int, payload: bytes) -> None:
        if kind in (HEADERS, CONTINUATION):
            assert not flags & PADDED, "padded frames are not supported"
            self.header_block += payload[5:] if flags & PRIORITY else payload
            if flags & END_HEADERS:
                headers: dict[Any, Any] = dict(self.decoder.decode(self.header_block))
                self.header_block = b""
                self.exchanges[stream_id] = Exchange(time.monotonic(), headers[":path"], json.dumps(headers))
        elif kind == DATA and stream_id in self.exchanges:
            self.exchanges[stream_id].body += payload
        elif kind == RST_STREAM:
            self.finish_exchange(stream_id, "cancelled")
        if kind in (HEADERS, DATA) and flags & END_STREAM and stream_id in self.exchanges:
            self.exchanges[stream_id].uploaded_at = time.monotonic()

    def parse_http1_request(self) -> None:
        head, separator, rest = self.request_buffer.partition(b"\r\n\r\n")
        body_bytes = int(parse_http1_headers(head).get("content-length", 0)) if separator else 0
        if separator and len(rest) >= body_bytes:
            text, now = head.decode(), time.monotonic()
            self.exchanges[0] = Exchange(now, text.split()[1], text, rest[:body_bytes], uploaded_at=now)
            self.request_buffer = rest[body_bytes:]

    def process_reply_bytes(self, data: bytes) -> bytes:
        """Returns the bytes to forward. An incomplete frame or header stays in `reply_buffer`."""
        self.reply_buffer += data
        offset = 0
        parse_item = self.parse_http1_reply if self.is_http2 is False else self.parse_reply_frame
        while (end := parse_item(offset)) is not None:
            offset = end
        parsed_bytes, self.reply_buffer = bytes(self.reply_buffer[:offset]), self.reply_buffer[offset:]
        return parsed_bytes

    def parse_reply_frame(self, offset: int) -> int | None:
        header = self.reply_buffer[offset : offset + 9]
        if len(self.reply_buffer) < (end := offset + 9 + int.from_bytes(header[:3])):
            return None
        kind, flags, stream_id = header[3], header[4], int.from_bytes(header[5:9])
        if kind == DATA:
            self.record_reply_data(stream_id, offset + 9, end)
        if kind == RST_STREAM or (kind in (DATA, HEADERS) and flags & END_STREAM):
            self.finish_exchange(stream_id, "reset" if kind == RST_STREAM else "complete")
        return end

    def parse_http1_reply(self, offset: int) -> int | None:
        buffer = self.reply_buffer
        if offset == len(buffer):
            return None
        if self.remaining_bytes is None:
            if (end := buffer.find(b"\r\n\r\n", offset)) < 0:
                return None
            headers, end = parse_http1_headers(bytes(buffer[offset:end])), end + 4
            has_body = 0 in self.exchanges and not self.exchanges[0].headers.startswith("HEAD")
            self.is_chunked = has_body and "transfer-encoding" in headers
            self.remaining_bytes = int(headers.get("content-length", 0)) if has_body else 0
        elif self.is_chunked:
            if (line_end := buffer.find(b"\r\n", offset)) < 0:
                return None
            chunk_bytes = int(buffer[offset:line_end], 16)
            if (end := line_end + chunk_bytes + 4) > len(buffer):
                return None
            self.record_reply_data(0, line_end + 2, end - 2)
            self.is_chunked = chunk_bytes > 0
        else:
            end = min(len(buffer), offset + self.remaining_bytes)
            self.record_reply_data(0, offset, end)
            self.remaining_bytes -= end - offset
        if self.remaining_bytes == 0 and not self.is_chunked:
            self.remaining_bytes = None
            self.finish_exchange(0, "complete")
        return end


def parse_http1_headers(head: bytes) -> dict[str, str]:
    fields = (line.partition(":") for line in head.decode().lower().split("\r\n")[1:])
    return {name: value.strip() for name, _, value in fields}


async def copy_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, process_bytes: Any) -> None:
    try:
        while data := await reader.read(1 << 16):
            writer.write(process_bytes(data))
            await writer.drain()
    except OSError:
        pass


async def start_listener(listener: dict[str, Any]) -> asyncio.Server:
    """`listener` has `client`, `node`, `address`, `port`, and for TLS the node's `directory`."""
    server_context = client_context = None
    if directory := listener.get("directory"):
        server_context, client_context = (
            ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER),
            ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT),
        )
        server_context.load_cert_chain(f"{directory}/node.crt", f"{directory}/node.key")
        client_context.check_hostname = False
        client_context.load_verify_locations(f"{directory}/ca.crt")
        for context in (server_context, client_context):
            context.set_alpn_protocols(["h2"])

    async def forward_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        connection = Connection({"client": listener["client"], "node": listener["node"]})
        tls = writer.get_extra_info("ssl_object")
        connection.write_event("open", is_resumed=bool(tls and tls.session_reused))
        try:
            node_reader, node_writer = await asyncio.open_connection(
                "127.0.0.1", listener["port"], ssl=client_context, local_addr=(SOURCE_ADDRESS, 0)
            )
        except OSError:
            writer.transport.abort()
            return
        upload = asyncio.create_task(copy_bytes(reader, node_writer, connection.process_request_bytes))
        download = asyncio.create_task(copy_bytes(node_reader, writer, connection.process_reply_bytes))
        finished_tasks, _ = await asyncio.wait([upload, download], return_when=asyncio.FIRST_COMPLETED)
        connection.write_event("close", is_by_client=upload in finished_tasks)
        for stream_id in list(connection.exchanges):
            connection.finish_exchange(stream_id, "closed")
        for task, stream_writer in ((upload, node_writer), (download, writer)):
            task.cancel()
            stream_writer.close()
        for task in finished_tasks:
            if error := task.exception():
                connection.write_event("error", message=repr(error))

    return await asyncio.start_server(forward_connection, listener["address"], listener["port"], ssl=server_context)


async def run_tap() -> None:
    servers = [await start_listener(listener) for listener in json.loads(Path(sys.argv[1]).read_text())]
    print(len(servers), flush=True)
    while line := await asyncio.to_thread(sys.stdin.readline):
        corrupted_nodes.clear()
        corrupted_nodes.update(json.loads(line))


asyncio.run(run_tap())
