// Uses ioredis and node-redis with their default settings. The arguments are a proxy's port and a number of increments.

import assert from 'node:assert/strict';
import { Redis } from 'ioredis';
import { createClient } from 'redis';

const [port, incrementCount] = process.argv.slice(2).map(Number);
const clients = { ioredis: new Redis(port), 'node-redis': await createClient({ socket: { port } }).connect() };

async function incrementKey([key, client]) {
  const expected = Array.from({ length: incrementCount }, (_, index) => index + 1);
  assert.deepEqual(await Promise.all(expected.map(() => client.incr(`{user}:${key}`))), expected);
}

await Promise.all(Object.entries(clients).map(incrementKey));
process.exit(0);
