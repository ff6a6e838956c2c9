import assert from 'node:assert/strict';
import { Cluster } from 'ioredis';
import { ca, password, seeds, serveRequests, username, usesReplicas } from './common.mjs';

const client = new Cluster(seeds, {
  redisOptions: { username, password, tls: { ca }, socketTimeout: 1000, connectTimeout: 1000 },
  slotsRefreshInterval: 1000,
  slotsRefreshTimeout: 500,
  scaleReads: usesReplicas ? 'all' : 'master',
});
client.on('error', () => {});

await client.hset('{io}:profile', { name: 'Ada' });
assert.deepEqual(await client.hgetall('{io}:profile'), { name: 'Ada' });
const replies = await client.multi().zadd('{io}:inbox', 1.5, 'hello').incr('{io}:unread').exec();
assert.deepEqual(replies, [[null, 1], [null, 1]]);
assert.equal(Number(await client.zscore('{io}:inbox', 'hello')), 1.5);
const keys = Array.from({ length: 100 }, (_, index) => `io:session:${index}`);
await Promise.all(keys.map((key) => client.set(key, key, 'EX', 600)));
assert.deepEqual(await Promise.all(keys.map((key) => client.get(key))), keys);
assert.deepEqual(new Set(await scanSharedConnections({ match: 'io:session:*' })), new Set(keys));
const scannedKeys = [];
for await (const page of scanPages({ match: 'io:session:*' })) scannedKeys.push(...page);
assert.deepEqual(new Set(scannedKeys), new Set(keys));

// Scans concurrently on the library's connections. It starts again only if the library closes one whose server has left the slot map.
async function scanSharedConnections(options) {
  const scanNode = (node) => node.scanStream(options).toArray().catch((error) => {
    const hasSlots = client.slots.some(([address]) => address === `${node.options.host}:${node.options.port}`);
    if (error.message !== 'Connection is closed.' || hasSlots) throw error;
    return null;
  });
  const pages = await Promise.all(client.nodes('master').map(scanNode));
  return pages.includes(null) ? scanSharedConnections(options) : pages.flat(2);
}

async function* scanPages(options) {
  for (const node of client.nodes('master')) {
    // A refresh of the slot map closes the library's own connection to a server without slots.
    const connection = node.duplicate().on('error', () => {});
    try {
      yield* connection.scanStream(options);
    } finally {
      connection.disconnect();
    }
  }
}

await serveRequests(client, (key, requestId) => client.call('RKV.ONCE', key, requestId, 'INCR', key), scanPages);
