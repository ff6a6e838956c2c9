# N5-t5-clients-4: a restricted user can report lost watches of any slot (open)

- **Found by** a tester (a model). After `RKV.PARTITION 0 WATCHES LOSE 3300 1` from a read-only user with a key prefix, other users' new connections got `UNCERTAIN` for a transaction in that slot.
- **Cause:** the proxy sends this command with its client's credentials, and it names a slot, which no key prefix can authorize.
  By reading, enough such notices also fill the limit of 2^18, which disables the guard for further watches.
- **Not attempted:** sending the watched key needs a new wire format. Ignoring read-only users would leave the same ability to read-write users with key prefixes.
- **Test:** `known_issue_restricted_user_reports_a_lost_watch_of_another_slot`.
