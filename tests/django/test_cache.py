"""Runs Django's Redis cache backend through `rushkv proxy`. $RUSHKV is the path of the executable."""

import unittest

from dev_cluster import DevCluster
from django.core.cache.backends.redis import RedisCache  # type: ignore[import-untyped]


class CacheBackendTest(unittest.TestCase):
    def setUp(self) -> None:
        cluster = self.enterContext(DevCluster())
        proxy = self.enterContext(cluster.run_proxy("--allow-non-atomic", "--reply-timeout=15000"))
        self.cache = RedisCache(f"redis://{proxy.address}", {})

    def test_every_cache_operation(self) -> None:
        cache = self.cache
        cache.set("profile", {"name": "Ada"}, timeout=60)
        self.assertEqual(cache.get("profile"), {"name": "Ada"})
        self.assertEqual([cache.add("counter", 1), cache.add("counter", 5)], [True, False])
        self.assertEqual([cache.incr("counter", 4), cache.decr("counter")], [5, 4])
        self.assertEqual([cache.touch("profile", None), cache.touch("absent", 10)], [True, False])
        self.assertEqual([cache.delete("counter"), cache.has_key("counter")], [True, False])

        values = {f"key{index}": [index] for index in range(200)}
        cache.set_many(values, timeout=60)
        self.assertEqual(cache.get_many([*values, "absent"]), values)
        cache.delete_many(list(values)[1:])
        self.assertEqual(cache.get_many(values), {"key0": [0]})
        cache.clear()
        self.assertEqual(cache.get_many(["profile", "key0"]), {})


if __name__ == "__main__":
    unittest.main()
