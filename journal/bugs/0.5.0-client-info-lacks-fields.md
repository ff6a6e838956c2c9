# `client_info()` of valkey-py raised `KeyError`

- **Found by** a tester (a model), at a server and at the proxy.
- **Cause:** the library converts 14 fields of `CLIENT INFO` to integers. A server lacked five of them, and the proxy nine.
- **Fix:** both report all. Buffers that RushKV lacks, and those of the proxy, are 0.
- **Test:** the end of the comparison in `crates/tools/rushkv/tests/proxy/equivalence.rs`.
