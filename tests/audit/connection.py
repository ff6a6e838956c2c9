"""A RESP2 connection that never retries, so that every attempt is visible to the recorder."""

import binascii
import socket
import ssl
from collections.abc import Sequence
from typing import Any, ClassVar

Command = Sequence[bytes | str | int]


class ErrorReply(str):
    """The text of a RESP error."""


def compute_slot(hash_key: str) -> int:
    return binascii.crc_hqx(hash_key.encode(), 0) % 16384


def encode_command(command: Command) -> bytes:
    arguments = [each if isinstance(each, bytes) else str(each).encode() for each in command]
    return b"*%d\r\n" % len(arguments) + b"".join(b"$%d\r\n%b\r\n" % (len(each), each) for each in arguments)


class Connection:
    # The password of the user `default`, for a cluster that runs with --credentials.
    password: ClassVar[str | None] = None
    tls_context: ClassVar[ssl.SSLContext | None] = None

    def __init__(self, address: str, timeout_seconds: float = 60) -> None:
        host, port = address.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), timeout_seconds)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self.tls_context:
            self.socket = self.tls_context.wrap_socket(self.socket, server_hostname=host)
        self.reader = self.socket.makefile("rb")
        if self.password:
            reply = self.execute_command("AUTH", self.password)
            if reply != b"OK":
                raise ConnectionError(f"{address} answered AUTH with {reply}")

    def close(self) -> None:
        self.reader.close()
        self.socket.close()

    def read_reply(self) -> Any:
        line = self.reader.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("the connection closed before a reply")
        kind, text = line[:1], line[1:-2]
        if kind == b"-":
            return ErrorReply(text.decode(errors="replace"))
        if kind == b"+":
            return text
        number = int(text)
        if kind == b":":
            return number
        if number < 0:
            return None
        if kind == b"*":
            return [self.read_reply() for _ in range(number)]
        value = self.reader.read(number + 2)
        if len(value) < number + 2:
            raise ConnectionError(f"the connection closed inside a bulk string of {number} bytes")
        return value[:-2]

    def send_commands(self, commands: Sequence[Command]) -> None:
        self.socket.sendall(b"".join(map(encode_command, commands)))

    def execute_pipeline(self, commands: Sequence[Command]) -> list[Any]:
        self.send_commands(commands)
        return [self.read_reply() for _ in commands]

    def execute_command(self, *arguments: bytes | str | int) -> Any:
        return self.execute_pipeline([arguments])[0]
