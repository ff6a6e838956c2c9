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

// Passes ascending numbers to `appendNumber` without waiting for the replies, until the input ends. Prints the result of `listNumbers`.
export async function appendNumbers(appendNumber, listNumbers, intervalMilliseconds) {
  const requests = [await appendNumber('0')];
  const timer = setInterval(() => requests.push(appendNumber(`${requests.length}`).catch(() => {})), intervalMilliseconds);
  console.log('ready');
  await process.stdin.toArray();
  clearInterval(timer);
  await Promise.all(requests);
  console.log((await listNumbers()).join(' '));
  process.exit(0);
}
