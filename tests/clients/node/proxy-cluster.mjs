// Uses cluster clients with their default retries through a proxy, whose address is the first argument. The second is a credentials
// directory. Each client appends ascending numbers to its list without waiting for the replies, until the input ends.
// Prints as JSON, for each library: the acknowledged numbers, the list, and the results of its own DBSIZE and scan.

import { ClusterScanCursor, GlideClusterClient } from '@valkey/valkey-glide';
import { Cluster } from 'ioredis';
import { createCluster } from 'redis';
import { ca, password, seeds, username } from './common.mjs';

const ioredis = new Cluster(seeds, { redisOptions: { username, password, tls: { ca } } });
const nodeRedis = await createCluster({
  rootNodes: seeds.map((socket) => ({ socket })),
  defaults: { username, password, socket: { tls: true, ca } },
}).connect();
const glide = await GlideClusterClient.createClient({
  addresses: seeds,
  credentials: { username, password },
  useTLS: true,
  requestTimeout: 60_000,
  advancedConfiguration: { connectionTimeout: 60_000, tlsAdvancedConfiguration: { rootCertificates: ca } },
});

async function collectPages(pages) {
  const keys = [];
  for await (const page of pages) keys.push(...page);
  return keys;
}

async function* scanWithGlide() {
  let [cursor, page] = [new ClusterScanCursor(), []];
  while (!cursor.isFinished()) {
    [cursor, page] = await glide.scan(cursor);
    yield page;
  }
}

const libraries = {
  ioredis: {
    appendNumber: (key, number) => ioredis.rpush(key, number),
    countKeys: () => ioredis.dbsize(),
    scanPages: () => ioredis.nodes('master')[0].scanStream(),
  },
  'node-redis': {
    appendNumber: (key, number) => nodeRedis.rPush(key, number),
    countKeys: () => nodeRedis.dbSize(),
    scanPages: () => nodeRedis.scanIterator(),
  },
  glide: {
    appendNumber: (key, number) => glide.rpush(key, [number]),
    countKeys: () => glide.dbsize(),
    scanPages: scanWithGlide,
  },
};
const formatKey = (name) => `{user}:numbers:${name}`;
const results = Object.fromEntries(Object.keys(libraries).map((name) => [name, { acknowledged: [] }]));
const requests = [];
let nextNumber = 0;

function appendToAllLists() {
  const number = nextNumber++;
  for (const [name, { appendNumber }] of Object.entries(libraries)) {
    requests.push(appendNumber(formatKey(name), `${number}`).then(() => results[name].acknowledged.push(number), () => {}));
  }
}

appendToAllLists();
await Promise.all(requests);
const timer = setInterval(appendToAllLists, 2);
console.log('ready');
await process.stdin.toArray();
clearInterval(timer);
await Promise.all(requests);
appendToAllLists();
await Promise.all(requests);
for (const [name, { countKeys, scanPages }] of Object.entries(libraries)) {
  const numbers = (await ioredis.lrange(formatKey(name), 0, -1)).map(Number);
  Object.assign(results[name], { numbers, lastNumber: nextNumber - 1, keyCount: await countKeys(), keys: await collectPages(scanPages()) });
}
process.stdout.write(`${JSON.stringify(results)}\n`, () => process.exit(0));
