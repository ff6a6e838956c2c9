# A new release of a package could change the test results

- **Found by** a fixer (a model), by reading. No run has failed.
- **Cause:** `scripts/setup` installed the newest Valkey, whose messages `tests/clients` matches, and the newest versions of 11 indirect Python dependencies.
- **Fix:** they are pinned. The npm packages and crates already had lock files. Debian's packages, and tools that are already on `PATH`, keep their versions.
- **Test:** a new virtual environment contains exactly the packages of `scripts/requirements.txt`.
- **Cost:** an upgrade must also update these versions.
