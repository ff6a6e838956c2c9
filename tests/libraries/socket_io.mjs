// Two Socket.IO servers share a room through each Redis adapter, at the proxies whose addresses are the arguments. An input line starts a
// round, which prints `running` once broadcasts arrive. After the next line it requires a series without a gap, and prints `done`.
// No broadcast may arrive twice or out of order, and the adapter on streams may lose none.

import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import { createInterface } from 'node:readline';
import { setTimeout } from 'node:timers/promises';
import { createAdapter, createShardedAdapter } from '@socket.io/redis-adapter';
import { createAdapter as createStreamsAdapter } from '@socket.io/redis-streams-adapter';
import { createClient } from 'redis';
import { Server } from 'socket.io';
import { io as connectSocket } from 'socket.io-client';

const SERIES_LENGTH = 100;
// All channels and keys have the hash key `app`.
const ADAPTERS = {
  classic: async (connect) => createAdapter(await connect(), await connect(), { key: '{app}' }),
  sharded: async (connect) => createShardedAdapter(await connect(), await connect(), { channelPrefix: '{app}' }),
  streams: async (connect) => createStreamsAdapter(await connect(), { streamName: '{app}', channelPrefix: '{app}s' }),
};

async function startServer(address, buildAdapter) {
  const httpServer = createServer();
  const server = new Server(httpServer, { adapter: await buildAdapter(() => createClient({ url: `redis://${address}` }).connect()) });
  server.on('connection', (socket) => socket.join('room'));
  await once(httpServer.listen(0, '127.0.0.1'), 'listening');
  return server;
}

async function startPair([name, buildAdapter]) {
  const [sender, receiver] = await Promise.all(process.argv.slice(2).map((address) => startServer(address, buildAdapter)));
  const socket = connectSocket(`http://127.0.0.1:${receiver.httpServer.address().port}`, { transports: ['websocket'] });
  const pair = { name, sender, sentCount: 0, lastNumber: undefined, seriesStart: undefined };
  socket.on('message', (number) => {
    assert.ok(!(number <= pair.lastNumber), `${name}: ${number} follows ${pair.lastNumber}`);
    if (number !== pair.lastNumber + 1) {
      assert.ok(name !== 'streams' || pair.lastNumber === undefined, `${name}: a gap precedes ${number}`);
      pair.seriesStart = number;
    }
    pair.lastNumber = number;
  });
  await once(socket, 'connect');
  return pair;
}

// Waits for a series of broadcasts that are all sent from now on.
async function waitForSeries(pair) {
  const firstNumber = pair.sentCount;
  while (!(pair.lastNumber >= Math.max(firstNumber, pair.seriesStart) + SERIES_LENGTH)) await setTimeout(10);
  assert.equal((await pair.sender.in('room').fetchSockets()).length, 1, pair.name);
}

const pairs = await Promise.all(Object.entries(ADAPTERS).map(startPair));
setInterval(() => pairs.forEach((pair) => pair.sender.to('room').emit('message', pair.sentCount++)), 5);
const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
while (!(await lines.next()).done) {
  await Promise.all(pairs.map(waitForSeries));
  console.log('running');
  await lines.next();
  await Promise.all(pairs.map(waitForSeries));
  console.log('done');
}
process.exit(0);
