// A connected node-redis client with the settings of docs/guide/clients.md.

import { createCluster } from 'redis';
import { ca, password, seeds, username, usesReplicas } from './common.mjs';

export const client = createCluster({
  rootNodes: seeds.map((socket) => ({ socket })),
  topologyRefreshOnReconnectionAttemptStrategy: 200,
  useReplicas: usesReplicas,
  defaults: {
    username,
    password,
    pingInterval: 300,
    socket: { tls: true, ca, socketTimeout: 1000, connectTimeout: 1000, reconnectStrategy: () => 100 },
  },
});
client.on('error', () => {});
client.on('node-error', (_, { host, port }) => {
  const node = client.nodeByAddress.get(`${host}:${port}`);
  if (!node?.connectPromise || !node.client?.isOpen) return;
  node.client.destroy();
  client._slots.rediscover().catch(() => {});
});
await client.connect();
