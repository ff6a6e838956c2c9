// Runs `appendNumbers` with node-redis.

import { appendNumbers } from './common.mjs';
import { client } from './node-redis-client.mjs';

const commands = { rpush: client.rPush.bind(client), lrange: client.lRange.bind(client), get: client.get.bind(client) };
await appendNumbers(commands, '{numbers}:node-redis', 1);
