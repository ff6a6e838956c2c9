# At the proxy, a write passed the unread error of its slot

- **Found by** a tester (a model), with `SCAN`, `DBSIZE`, `WATCH`, a blocking command or 64 KiB of replies between the failed write and the later one.
- **Cause:** the proxy released a failed slot when input arrived and the error had been read by then, although that input could have been sent first. A pause of the output within the error
  hid this race, so every case in which the output could not pause was a wrong answer.
- **Fix:** one rule, which needs no pause. The slot is released when the proxy observes that the error has been read, and then that no input is left. Withholding the last byte of the output only spares a
  retry its refusal, so it has no size limit, and omitting it is safe. This deleted the pause within the error, its exceptions and the flag for drained input.
- **Also,** by reading: a slot was marked when the error of a batch arrived, but the steps of an early error fail only with the result of its predecessor. It is now marked when they fail.
- **Tests:** `write_fails_behind_an_unread_error_whatever_lies_between_them`, `test_write_fails_behind_an_unread_error_that_a_scan_follows`,
  `write_fails_behind_an_unread_error_that_has_preceded_the_result_of_an_earlier_batch`.
- **Cost:** the last byte waits for the client's delayed acknowledgment, 40 ms on Linux, now also for a remote client. A retry is refused once if it is sent while a blocking command or another exclusive one has no reply.
- **Open:** a tester (a model) showed that a client with `MSG_PEEK` or `SO_RCVLOWAT` never gets the withheld byte. A time limit would be safe, but would refuse the retry of a client that reads later than that.

## A remote client cannot be covered

Its kernel acknowledges the error whether or not the program reads it. A client that then sends the next write of its pipeline, and one that reads the error and retries, send the same segments at the same times.
The proxy now refuses whatever was sent before that acknowledgment. Expected failure: `test_write_of_a_remote_client_of_the_proxy_fails_behind_an_unread_error`.

| Option (reasoned) | Why it fails |
|---|---|
| Refuse the next N writes of the slot, or those of the next T seconds | A longer or slower pipeline passes, and retries fail |
| Refuse the slot for the life of the connection | One outage breaks a pooled connection for ever |
| Close the connection after the error | The library repeats the whole pipeline, so applied writes are applied twice |
| Pad the error beyond the client's receive buffer | That takes megabytes per error, and the size of the buffer is unknown |
