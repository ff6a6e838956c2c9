// Runs pipelines whose first command selects a replica. Prints the keys whose last read has missed the write before it.

import { Cluster } from 'ioredis';
import { ca, password, seeds, username } from './common.mjs';

const client = new Cluster(seeds, { redisOptions: { username, password, tls: { ca } }, scaleReads: 'all' });
client.on('error', () => {});
await client.ping();
console.log('ready');
await process.stdin.toArray();
const staleKeys = [];
for (let index = 0; index < 1000; index++) {
  const key = `pipeline:${index}`;
  const replies = await client.pipeline().get(key).set(key, 'new').get(key).exec();
  if (replies.every(([error]) => !error) && replies[2][1] !== 'new') staleKeys.push(key);
}
console.log(JSON.stringify(staleKeys));
process.exit(0);
