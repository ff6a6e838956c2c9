# `admin upgrade finalize` succeeds under a leader of the previous release

**Found by** a tester (a model), before the release. A manager leader of 0.4.0 answered that its version 1 was active, so the tool exited 0 although version 2 was not.

**Cause.** The tool recognized only a leader of 0.3.0, by its unknown request. The assertion for that state had been dropped when the upgrade test moved to 0.4.0, in the belief that it concerned only 0.3.0.

**Fix.** The tool compares the active version with its own after the reply. The assertion is back in `tests/upgrade`.
