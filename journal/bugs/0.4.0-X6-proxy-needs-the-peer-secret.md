# A proxy beyond loopback needed the secret of the nodes

- **Found in** the project's records (K49), by a model.
- **How it showed:** a proxy or status page with `--credentials` did not start without `peer.secret`. So the hosts of applications held the secret that admits a process as a node.
- **Cause:** both used the loader of the nodes, although they open no peer connection.
- **Fix:** they read only `ca.pem`, `node.pem` and `node.key`. A whole `node` directory still works.
- **Test:** `proxy_serves_over_tls_without_the_peer_secret_and_the_users`.
- **Limit:** the key of the shared certificate lets an intercepting host pose as a server. The manual says so.

## The dependencies

`chrono` cannot be dropped. No crate of the workspace names it, but it is a required dependency of `object_store` 0.14.3, which is the latest release. The stored copy of the RustSec database still ends
on 2027-01-01 (4aa6f0f0), and the lists of the available package registries name no package that holds the advisories.
