# D7: the change feed skips events without a gap

**Found by** two testers (models).

**A cursor ahead of the pipe.** `rushkv changes` saved its cursor once the events were written. A crash of both processes lost what was still in the pipe: 200 of 300 events. Each cursor now has the
offset of the output at which it was taken, and is saved once the pipe or socket has delivered that offset, or the file is synced. At a stop, a reader that takes nothing for 1 s is not waited for, and
gets those events again. What an application has read into its own buffer is beyond the tool's knowledge.

**A start without a position.** "The earliest retained write" was resolved only by the first read, so writes that were trimmed before it raised no gap. A server now answers such a subscription with
only its cursor. `open` waits for those of all partitions, and reads no events until then, because nobody would take them. A gap is reported only once the cursor behind it is known, so `skip_gap`
needs no round trip. Making `skip_gap` asynchronous was rejected: existing programs would compile with a warning, and never skip.

**Cost.** One more round trip at the start and at each gap, and one sync of an output file per second. A feed from the start needs every primary to open.

**Tests.** `cursor_does_not_pass_the_events_that_are_still_in_the_pipe`, `first_cursor_of_a_feed_from_the_start_names_an_entry`, and the simulator's oracle, which requires a cursor after each gap.
