"""The data layer of a messaging app, on the stock redis-py cluster client.

    pip install redis
    scripts/start    # then, in another terminal:
    python3 examples/messaging.py 127.0.0.1:7000

All keys of a user share the hash tag `{user:ID}`, so one transaction can change several of them.
"""

import argparse
import json
import secrets
from dataclasses import asdict, dataclass
from typing import Any

from redis.cluster import RedisCluster
from redis.exceptions import ResponseError, WatchError

SESSION_SECONDS = 3600


@dataclass
class Message:
    id: int  # Unique, below 2**53, and higher for a later message.
    sender: str
    text: str


class Messenger:
    def __init__(self, client: Any) -> None:
        self.client = client

    def save_profile(self, user_id: str, **fields: str) -> None:
        self.client.hset(f"{{user:{user_id}}}:profile", mapping=fields)

    def get_profile(self, user_id: str) -> dict[str, str]:
        return dict(self.client.hgetall(f"{{user:{user_id}}}:profile"))

    def deliver_message(self, user_id: str, message: Message) -> None:
        """Appends `message` to the inbox and counts it as unread, atomically. A repeated call does nothing."""
        inbox, unread = f"{{user:{user_id}}}:inbox", f"{{user:{user_id}}}:unread"
        member = json.dumps(asdict(message))
        while True:
            with self.client.pipeline(transaction=True) as transaction:
                try:
                    transaction.watch(inbox)
                    if transaction.zscore(inbox, member) is not None:
                        return
                    transaction.multi()
                    transaction.zadd(inbox, {member: message.id})
                    transaction.incr(unread)
                    transaction.execute()
                    return
                except WatchError:
                    continue  # Another delivery came first, or the connection was lost.
                except ResponseError as error:
                    # The primary has changed. ZSCORE shows whether an UNCERTAIN transaction was applied.
                    if not str(error).startswith(("TIMEDOUT", "UNCERTAIN")):
                        raise

    def get_inbox_page(self, user_id: str, page_size: int, before_id: int | None = None) -> list[Message]:
        """Returns the newest messages below `before_id`. The cost does not grow with the page number."""
        upper_bound = "+inf" if before_id is None else f"({before_id}"
        members = self.client.zrevrangebyscore(f"{{user:{user_id}}}:inbox", upper_bound, "-inf", 0, page_size)
        return [Message(**json.loads(member)) for member in members]

    def get_unread_count(self, user_id: str) -> int:
        return int(self.client.get(f"{{user:{user_id}}}:unread") or 0)

    def mark_inbox_read(self, user_id: str) -> None:
        self.client.delete(f"{{user:{user_id}}}:unread")

    def create_session(self, user_id: str, lifetime_seconds: int = SESSION_SECONDS) -> str:
        token = secrets.token_urlsafe()
        self.client.set(f"session:{token}", user_id, ex=lifetime_seconds)
        return token

    def find_session_user(self, token: str) -> str | None:
        """Returns the user of a session, or None once it has expired."""
        user_id: str | None = self.client.get(f"session:{token}")
        return user_id


def connect_messenger(address: str) -> Messenger:
    host, port = address.rsplit(":", 1)
    return Messenger(RedisCluster(host, int(port), decode_responses=True, socket_timeout=2))


def run_demonstration(messenger: Messenger) -> None:
    user_id = f"example-{secrets.token_hex(4)}"
    messenger.save_profile(user_id, name="Ada", city="London")
    token = messenger.create_session(user_id)
    assert messenger.find_session_user(token) == user_id
    for message_id in range(1, 6):
        messenger.deliver_message(user_id, Message(message_id, "Grace", f"note {message_id}"))
    print(
        f"{messenger.get_profile(user_id)['name']} has {messenger.get_unread_count(user_id)} unread messages"
    )
    before_id = None
    while page := messenger.get_inbox_page(user_id, 2, before_id):
        print("page:", ", ".join(message.text for message in page))
        before_id = page[-1].id
    messenger.mark_inbox_read(user_id)
    print(f"{messenger.get_unread_count(user_id)} unread messages")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Stores and reads the data of one new user.")
    parser.add_argument("address", help="HOST:PORT of any server")
    run_demonstration(connect_messenger(parser.parse_args().address))
