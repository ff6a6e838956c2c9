# O6: full disks raised no alert, and Prometheus could not reach the example nodes

**Found by** a tester (a model) with a real Prometheus. Three disks refused every write with 44% free.

**Cause.** `RushKVDiskSpaceLow` needed under 15% free, but a server stops at its working space, which is more on a small volume. `deploy/*.toml` bound the metrics to loopback.

**Fix.** `RushKVDiskFull` and `RushKVDiskSpaceLow` follow `rushkv_disk_space_level`, and the examples listen on all interfaces. **Tests:** two cases and
`test_example_nodes_listen_where_prometheus_scrapes` in `tests/monitoring/test_rules.py`. **Cost:** the example's metrics port needs a firewall, as its comment says.

The workspace version is now 0.3.0, so `RushKVMixedVersions` fires beside either earlier release. Those both report 0.1.0, and still cannot be told apart.
