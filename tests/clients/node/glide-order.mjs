// `appendNumbers` for GLIDE, which gives concurrent calls no order. So it sends batches that each wait for the previous one.

import { setTimeout as sleep } from 'node:timers/promises';
import { ClusterBatch, GlideClusterClient } from '@valkey/valkey-glide';
import { ca, password, seeds, username } from './common.mjs';

const KEY = '{numbers}:glide';
const BATCH_LENGTH = 50;
const client = await GlideClusterClient.createClient({
  addresses: seeds,
  credentials: { username, password },
  useTLS: true,
  requestTimeout: 60_000,
  periodicChecks: { duration_in_sec: 1 },
  advancedConfiguration: { connectionTimeout: 60_000, tlsAdvancedConfiguration: { rootCertificates: ca } },
});
const errors = [];
const recordError = (error) => errors.push(String(error));
let hasInputEnded = false;
process.stdin.toArray().then(() => (hasInputEnded = true));
for (let firstNumber = 0; !hasInputEnded; firstNumber += BATCH_LENGTH) {
  const batch = new ClusterBatch(false);
  for (let index = 0; index < BATCH_LENGTH; index++) batch.rpush(KEY, [`${firstNumber + index}`]);
  await client.exec(batch, true).catch(recordError);
  if (process.argv[4] === 'reads') await client.get(`absent:${firstNumber}`).catch(recordError);
  await sleep(2);
}
const numbers = (await client.lrange(KEY, 0, -1)).map(Number);
process.stdout.write(JSON.stringify({ numbers, errors }), () => process.exit(0));
