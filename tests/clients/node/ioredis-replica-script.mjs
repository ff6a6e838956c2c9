// Runs a read-only script with a client that reads only from replicas. Prints the result or the error.

import { Cluster } from 'ioredis';
import { ca, password, seeds, username } from './common.mjs';

const client = new Cluster(seeds, { redisOptions: { username, password, tls: { ca } }, scaleReads: 'slave' });
client.on('error', () => {});
await client.ping();
console.log('ready');
await process.stdin.toArray();
console.log(await client.eval_ro('return 1', 1, 'key').then(String, String));
process.exit(0);
