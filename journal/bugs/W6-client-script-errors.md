# The client misreported the errors of scripts

- **Found by** two testers (models).
- **Cause:** `Error::Server`, which means that nothing changed, was also used after a script's writes. An error without a version was always taken for a refusal, so a read-only script that returned `EXPIRED` or `TRYAGAIN` was retried for 15 s.
- **Fix:** `Error::Script` is new. A script that is no write travels as a transaction, whose array separates its reply from a refusal. `EXPIRED` has a meaning only for a call with an envelope.
- **Tests:** `errors_of_scripts_are_neither_retried_nor_reported_as_refusals`, `commands_behave_as_on_a_standalone_server`.
- **Cost:** programs that match `Error` exhaustively need one more arm.
