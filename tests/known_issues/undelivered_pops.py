"""Leaves the item of a blocking pop undelivered, and counts its copies."""

import socket
import time

from connection import Connection, encode_command

QUEUE = "{queue}"
# It exceeds the receive buffer of `start_pop`, so its reply is never acknowledged.
LARGE_ITEM = b"x" * 200_000
# Exceeds the timeout of a receipt.
DECISION_SECONDS = 11


def start_pop(address: str, *prefix: str) -> socket.socket:
    host, port = address.rsplit(":", 1)
    consumer = socket.socket()
    consumer.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)
    consumer.settimeout(60)
    consumer.connect((host, int(port)))
    consumer.sendall(encode_command((*prefix, "BLPOP", QUEUE, 0)))
    return consumer


def abort_pop(consumer: socket.socket) -> None:
    """Closes `consumer` after the start of its reply."""
    with consumer:
        reply = consumer.recv(2, socket.MSG_WAITALL)
    assert reply == b"*2", reply


def count_copies(connection: Connection) -> int:
    """Returns the number of queued items and dead letters after the timeout of a receipt."""
    time.sleep(DECISION_SECONDS)
    counts = connection.execute_pipeline([("LLEN", QUEUE), ("HLEN", f"{QUEUE}:rkv-undelivered")])
    return sum(map(int, counts))
