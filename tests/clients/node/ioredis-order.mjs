// Runs `appendNumbers` with ioredis.

import { Cluster } from 'ioredis';
import { appendNumbers, ca, password, seeds, username } from './common.mjs';

const client = new Cluster(seeds, {
  redisOptions: { username, password, tls: { ca }, socketTimeout: 1000, connectTimeout: 1000 },
  slotsRefreshInterval: 1000,
  slotsRefreshTimeout: 500,
});
client.on('error', () => {});
await appendNumbers(client, '{numbers}:ioredis', 1);
