// Starts increments that do not wait for each other. For each input line, it waits for those in flight, and prints the
// distinct errors since the previous line as JSON.

import { createInterface } from 'node:readline';
import { client } from './node-redis-client.mjs';

const errors = new Set();
const requests = new Set();
let requestCount = 0;

function startRequests() {
  for (let index = 0; index < 10 && requests.size < 5000; index++) {
    const request = client.incr(`key:${requestCount++ % 1000}`).catch((error) => errors.add(String(error)));
    requests.add(request);
    request.then(() => requests.delete(request));
  }
}

// These requests are still queued when the next replies are read.
setInterval(() => setImmediate(startRequests), 1);
console.log('ready');
for await (const _ of createInterface({ input: process.stdin })) {
  const initialCount = requestCount;
  while (requestCount < initialCount + 1000) await new Promise((resolve) => setTimeout(resolve, 10));
  await Promise.all(requests);
  console.log(JSON.stringify([...errors]));
  errors.clear();
}
process.exit(0);
