// Appends ascending numbers to the list `numbers` without waiting for the replies, until its input ends. Prints the list.

import { Cluster } from 'ioredis';
import { appendNumbers, ca, password, seeds, username } from './common.mjs';

const client = new Cluster(seeds, {
  redisOptions: { username, password, tls: { ca }, socketTimeout: 1000, connectTimeout: 1000 },
  slotsRefreshInterval: 1000,
  slotsRefreshTimeout: 500,
});
client.on('error', () => {});
await appendNumbers((number) => client.rpush('numbers', number), () => client.lrange('numbers', 0, -1), 5);
