// Answers each input line with the address of the initial primary of `key`. For the line `reload`, it first sends that server a
// read, and reloads the slot map until the server has left it. When the input ends, it prints the result of the read.

import { createInterface } from 'node:readline';
import { createCluster } from 'redis';
import { ca, password, seeds, username } from './common.mjs';

const KEY_SLOT = 12539;
// Without socket timeouts, the length of the pause has no effect.
const client = createCluster({
  rootNodes: seeds.map((socket) => ({ socket })),
  defaults: { username, password, socket: { tls: true, ca } },
});
await client.on('error', () => {}).connect();
const { address } = client.slots[KEY_SLOT].master;
let result;
console.log('ready');
for await (const line of createInterface({ input: process.stdin })) {
  if (line === 'reload') {
    result = client.get('key').then(String, String);
    // A `MOVED` from any other server causes the same reload.
    while (client.nodeByAddress.has(address)) await client._slots.rediscover(undefined, new Set([address]));
  }
  console.log(address);
}
console.log(await result);
process.exit(0);
