// Executes each input line as a command, and prints the reply or `error MESSAGE`. The third argument holds further options.

import { createInterface } from 'node:readline';
import { Cluster } from 'ioredis';
import { ca, password, seeds, username } from './common.mjs';

const client = new Cluster(seeds, {
  redisOptions: { username, password, tls: { ca }, connectTimeout: 1000, ...JSON.parse(process.argv[4]) },
  slotsRefreshInterval: 1000,
  slotsRefreshTimeout: 500,
});
client.on('error', () => {});
for await (const line of createInterface({ input: process.stdin })) {
  console.log(await client.call(...line.split(' ')).then(String, (error) => `error ${error}`));
}
process.exit(0);
