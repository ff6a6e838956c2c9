import assert from 'node:assert/strict';
import { DisconnectsClientError } from 'redis';
import { serveRequests } from './common.mjs';
import { client } from './node-redis-client.mjs';

await client.hSet('{node}:profile', { name: 'Ada' });
assert.deepEqual({ ...(await client.hGetAll('{node}:profile')) }, { name: 'Ada' });
const transaction = client.multi().zAdd('{node}:inbox', { score: 1.5, value: 'hello' }).incr('{node}:unread');
assert.deepEqual(await transaction.exec(), [1, 1]);
assert.equal(await client.zScore('{node}:inbox', 'hello'), 1.5);
const keys = Array.from({ length: 100 }, (_, index) => `node:session:${index}`);
const expiration = { type: 'EX', value: 600 };
await Promise.all(keys.map((key) => executeIdempotentRequest(() => client.set(key, key, { expiration }))));
assert.deepEqual(await Promise.all(keys.map((key) => executeIdempotentRequest(() => client.get(key)))), keys);
const scannedKeys = [];
for (const master of client.masters) {
  const node = await client.nodeClient(master);
  for await (const page of node.scanIterator({ MATCH: 'node:session:*' })) scannedKeys.push(...page);
}
assert.deepEqual(new Set(scannedKeys), new Set(keys));

// Calls `sendRequest` again only if the library has destroyed its connection, and a server has left the slot map since the call.
async function executeIdempotentRequest(sendRequest) {
  const initialMasters = [...client.masters];
  try {
    return await sendRequest();
  } catch (error) {
    const hasServerLeft = initialMasters.some((master) => !client.masters.includes(master));
    if (!(error instanceof DisconnectsClientError && hasServerLeft)) throw error;
    return executeIdempotentRequest(sendRequest);
  }
}

const incrementOnce = (key, requestId) => client.sendCommand(key, false, ['RKV.ONCE', key, requestId, 'INCR', key]);
await serveRequests(client, incrementOnce, () => client.scanIterator());
