// What the Node.js programs share. test_clients.py describes their arguments and their protocol.

import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { createInterface } from 'node:readline';

const readCredential = (name) => readFileSync(join(process.argv[3], name), 'utf8').trim();

export const [username, password, ca] = ['username', 'password', 'ca.pem'].map(readCredential);
export const usesReplicas = process.argv[4] === 'replicas';
export const seeds = process.argv[2].split(',').map((address) => {
  const [host, port] = address.split(':');
  return { host, port: Number(port) };
});

// `scanPages` returns an async iterator over arrays of keys.
export async function serveRequests(client, incrementOnce, scanPages) {
  let pages, firstPage;
  const executeRequest = async (line) => {
    if (line === 'scan start') {
      pages = scanPages();
      firstPage = (await pages.next()).value;
      return firstPage.length;
    }
    if (line.startsWith('get ')) return client.get(line.slice(4));
    if (line !== 'scan finish') return incrementOnce(...line.split(' '));
    const keys = new Set(firstPage);
    for await (const page of pages) page.forEach((key) => keys.add(key));
    return keys.size;
  };
  console.log('ready');
  for await (const line of createInterface({ input: process.stdin })) {
    console.log(await executeRequest(line).then(String, (error) => `error ${error}`));
  }
  process.exit(0);
}

// Appends ascending numbers to the list `key` without waiting for the replies, until the input ends. With the third argument `reads`,
// it also reads other keys, which makes the library reload its slot map. Prints the list and the errors as JSON.
export async function appendNumbers(client, key, intervalMilliseconds) {
  const errors = [];
  const recordError = (error) => errors.push(String(error));
  const requests = [await client.rpush(key, '0')];
  let number = 0;
  const timer = setInterval(() => {
    requests.push(client.rpush(key, `${++number}`).catch(recordError));
    if (process.argv[4] === 'reads') requests.push(client.get(`absent:${number}`).catch(recordError));
  }, intervalMilliseconds);
  console.log('ready');
  await process.stdin.toArray();
  clearInterval(timer);
  await Promise.all(requests);
  const numbers = (await client.lrange(key, 0, -1)).map(Number);
  process.stdout.write(JSON.stringify({ numbers, errors }), () => process.exit(0));
}
