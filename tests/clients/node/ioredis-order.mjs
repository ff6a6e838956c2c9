// Appends ascending numbers to the list `numbers` without waiting for the replies, until its input ends. Prints the list.

import { Cluster } from 'ioredis';
import { ca, password, seeds, username } from './common.mjs';

const client = new Cluster(seeds, {
  redisOptions: { username, password, tls: { ca }, socketTimeout: 1000, connectTimeout: 1000 },
  slotsRefreshInterval: 1000,
  slotsRefreshTimeout: 500,
});
client.on('error', () => {});
const requests = [await client.rpush('numbers', 0)];
const timer = setInterval(() => requests.push(client.rpush('numbers', requests.length).catch(() => {})), 5);
console.log('ready');
await process.stdin.toArray();
clearInterval(timer);
await Promise.all(requests);
console.log((await client.lrange('numbers', 0, -1)).join(' '));
process.exit(0);
