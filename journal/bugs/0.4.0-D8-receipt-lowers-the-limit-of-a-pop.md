# A pop within the documented limit is refused

**Found by** a tester (a model), before the release. A `BZMPOP` of 18 MB, and a `BLMPOP` of 30 MiB through the proxy, were refused. 0.4.0 executes both.

**Cause.** The receipt is another copy of the items, and counted toward both limits of a write.

**Fix.** Neither limit counts it. The limit of the pop's reply bounds it instead.

**Cost.** The log entry of such a pop can exceed the limit that `--memory` sets by up to 31 MiB, and a server holds it several times.

**Test.** `receipt_does_not_count_toward_the_limit_of_a_write`.
