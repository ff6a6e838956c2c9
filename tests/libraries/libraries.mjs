// Uses redlock, rate-limiter-flexible and rate-limit-redis. The arguments are `cluster` or `standalone`, and the
// addresses. Each input line starts one round, which continues the state of the previous one and prints `done`.

import assert from 'node:assert/strict';
import { createInterface } from 'node:readline';
import { Cluster, Redis } from 'ioredis';
import { RedisStore } from 'rate-limit-redis';
import { RateLimiterRedis } from 'rate-limiter-flexible';
import Redlock from 'redlock';

const TTL_SECONDS = 600;
const isCluster = process.argv[2] === 'cluster';
const seeds = process.argv[3].split(',').map((address) => {
  const [host, port] = address.split(':');
  return { host, port: Number(port) };
});
const client = isCluster ? new Cluster(seeds) : new Redis(seeds[0]);
client.on('error', () => {});
await client.ping();

// In a cluster, rate-limit-redis leaves it to the application to load a script on every primary.
async function sendCommand(name, ...rest) {
  if (!isCluster || name !== 'SCRIPT') return client.call(name, ...rest);
  const results = await Promise.allSettled(client.nodes('master').map((node) => node.call(name, ...rest)));
  return results.find((result) => result.status === 'fulfilled').value;
}

const redlock = new Redlock([client], { retryCount: 0 });
const limiter = new RateLimiterRedis({ storeClient: client, keyPrefix: '{app}:flexible', points: 2, duration: TTL_SECONDS });
const store = new RedisStore({ sendCommand, prefix: '{app}:express:' });
await store.init({ windowMs: TTL_SECONDS * 1000 });

let lock = await redlock.lock('{app}:redlock', TTL_SECONDS * 1000);
let roundCount = 0;
for await (const _ of createInterface({ input: process.stdin })) {
  roundCount += 1;
  await assert.rejects(redlock.lock('{app}:redlock', 1000), { name: 'LockError' });
  await (await lock.extend(TTL_SECONDS * 1000)).unlock();
  lock = await redlock.lock('{app}:redlock', TTL_SECONDS * 1000);

  const [isAllowed, usage] = await limiter.consume('user').then((usage) => [true, usage], (usage) => [false, usage]);
  assert.deepEqual([isAllowed, usage.consumedPoints], [roundCount <= 2, roundCount]);

  const { totalHits, resetTime } = await store.increment('user');
  assert.deepEqual([totalHits, (await store.get('user')).totalHits], [roundCount, roundCount]);
  assert.ok(resetTime > new Date());
  console.log('done');
}
process.exit(0);
