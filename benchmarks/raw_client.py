"""A RESP client that does not parse replies, so that its own time stays negligible."""

import socket
from collections.abc import Iterable, Sequence

Command = Sequence[object]
END_MARKER = b"$10\r\nend-marker\r\n"


def encode_bulk(value: object) -> bytes:
    data = value if isinstance(value, bytes) else str(value).encode()
    return b"$%d\r\n%b\r\n" % (len(data), data)


def encode_command(*arguments: object) -> bytes:
    return b"*%d\r\n" % len(arguments) + b"".join(map(encode_bulk, arguments))


def encode_pipeline(commands: Iterable[Command]) -> bytes:
    """Encodes `commands`, followed by one whose reply is `END_MARKER`."""
    return b"".join(encode_command(*command) for command in [*commands, ["ECHO", "end-marker"]])


class Connection:
    """Connects to the first of the comma-separated `addresses`."""

    def __init__(self, addresses: str) -> None:
        self.open_socket(addresses.partition(",")[0])

    def open_socket(self, address: str) -> None:
        host, port = address.rsplit(":", 1)
        self.address, self.socket = address, socket.create_connection((host, int(port)))

    def send_commands(self, commands: Iterable[Command]) -> bytes:
        """Sends `commands` as one pipeline, and returns their replies."""
        return self.send_pipeline(encode_pipeline(commands))

    def send_pipeline(self, pipeline: bytes) -> bytes:
        """Sends a result of `encode_pipeline`, and returns its replies."""
        self.socket.sendall(pipeline)
        replies = bytearray()
        while not replies.endswith(END_MARKER):
            if not (received := self.socket.recv(1 << 20)):
                raise ConnectionError(f"{self.address} closed the connection")
            replies += received
        return bytes(replies[: -len(END_MARKER)])

    def send_to_primary(self, pipeline: bytes) -> bytes:
        """The same as `send_pipeline`, for commands of one slot. It reconnects after `MOVED`."""
        while (replies := self.send_pipeline(pipeline)).startswith(b"-MOVED"):
            self.socket.close()
            self.open_socket(replies.split()[2].decode())
        return replies


def connect_to_primary(addresses: str, key: str) -> Connection:
    connection = Connection(addresses)
    # A server would forward a pipeline, so the command has no end marker.
    while True:
        connection.socket.sendall(encode_command("EXISTS", key))
        with connection.socket.makefile("rb") as reader:
            reply = reader.readline()
        if not reply.startswith(b"-MOVED"):
            return connection
        connection.socket.close()
        connection.open_socket(reply.split()[2].decode())
