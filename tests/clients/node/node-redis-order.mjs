// The program of ioredis-order.mjs for node-redis.

import { appendNumbers } from './common.mjs';
import { client } from './node-redis-client.mjs';

await appendNumbers((number) => client.rPush('numbers', number), () => client.lRange('numbers', 0, -1), 1);
