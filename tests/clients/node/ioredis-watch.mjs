// An ioredis client without a library name. `watch KEY` watches and reads the key, and `exec KEY` stores the value plus 1.
// With the third argument `standalone`, the address is that of a proxy.

import { createInterface } from 'node:readline';
import { Cluster, Redis } from 'ioredis';
import { ca, password, seeds, username } from './common.mjs';

const redisOptions = { username, password, tls: { ca }, disableClientInfo: true, connectTimeout: 1000 };
const client = process.argv[4] === 'standalone'
  ? new Redis({ ...seeds[0], ...redisOptions })
  : new Cluster(seeds, { redisOptions, slotsRefreshInterval: 1000, slotsRefreshTimeout: 500 });
client.on('error', () => {});

let value;
async function executeRequest(action, key) {
  if (action === 'exec') return (await client.multi().set(key, value + 1).exec()) ? 'committed' : 'aborted';
  if (action === 'watch') await client.watch(key);
  const currentValue = Number(await client.get(key));
  if (action === 'watch') value = currentValue;
  return currentValue;
}

console.log('ready');
for await (const line of createInterface({ input: process.stdin })) {
  console.log(await executeRequest(...line.split(' ')).then(String, (error) => `error ${error}`));
}
process.exit(0);
