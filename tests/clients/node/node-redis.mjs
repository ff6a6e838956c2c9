import assert from 'node:assert/strict';
import { serveRequests } from './common.mjs';
import { client } from './node-redis-client.mjs';

await client.hSet('{node}:profile', { name: 'Ada' });
assert.deepEqual({ ...(await client.hGetAll('{node}:profile')) }, { name: 'Ada' });
const transaction = client.multi().zAdd('{node}:inbox', { score: 1.5, value: 'hello' }).incr('{node}:unread');
assert.deepEqual(await transaction.exec(), [1, 1]);
assert.equal(await client.zScore('{node}:inbox', 'hello'), 1.5);
const keys = Array.from({ length: 100 }, (_, index) => `node:session:${index}`);
await Promise.all(keys.map((key) => client.set(key, key, { expiration: { type: 'EX', value: 600 } })));
assert.deepEqual(await Promise.all(keys.map((key) => client.get(key))), keys);
const scannedKeys = [];
for (const master of client.masters) {
  const node = await client.nodeClient(master);
  for await (const page of node.scanIterator({ MATCH: 'node:session:*' })) scannedKeys.push(...page);
}
assert.deepEqual(new Set(scannedKeys), new Set(keys));

const incrementOnce = (key, requestId) => client.sendCommand(key, false, ['RKV.ONCE', key, requestId, 'INCR', key]);
await serveRequests(client, incrementOnce, () => client.scanIterator());
