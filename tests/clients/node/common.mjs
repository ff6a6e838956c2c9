// What the Node.js programs share. test_clients.py describes their arguments and their protocol.

import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { createInterface } from 'node:readline';

const readCredential = (name) => readFileSync(join(process.argv[3], name), 'utf8').trim();

export const [username, password, ca] = ['username', 'password', 'ca.pem'].map(readCredential);
export const seeds = process.argv[2].split(',').map((address) => {
  const [host, port] = address.split(':');
  return { host, port: Number(port) };
});

export async function serveRequests(incrementOnce) {
  console.log('ready');
  for await (const line of createInterface({ input: process.stdin })) {
    const [key, requestId] = line.split(' ');
    console.log(await incrementOnce(key, requestId).then(String, (error) => `error ${error}`));
  }
  process.exit(0);
}
