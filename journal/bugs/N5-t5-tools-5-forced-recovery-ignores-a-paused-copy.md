# A forced recovery ignored a paused copy

- **Found by** a tester (a model), on real processes.
- **Symptom:** `admin recover` announced a recovery from a restarted member with all data. That server paused for 1.2 s during `--accept-data-loss`, an empty spare was appointed, and 200 of 200 keys were lost.
- **Cause:** the leader ignored a reported log after 1 s of silence. The minimum absence of 3 s applied only to verified members.
- **Fix:** `check_paused_stores` refuses while a store that has been absent for less than 30 s last reported a later log or its full copy, or is a restarted member whose log is unknown.
  Unless a member's log reaches the commit floor, it also refuses for a non-member that this leader has never heard. Removed and replaced stores do not count.
- **Tests:** `data_loss_is_refused_while_the_only_copy_is_paused` and `data_loss_is_accepted_after_the_removal_or_timeout_of_the_only_copy`.
- **Cost:** if such a server is really gone, the recovery needs `admin remove`, or waits for up to 30 s from its stop or from the leader's election.
- **Limit:** after 30 s a paused server counts as stopped, and the command does not compare its plan with an earlier preview. A refusal without a timeout would break the released procedure, which needs no removal.
- **Open:** `known_issue_forced_recovery_ignores_a_restarted_member_after_a_pause_of_30_s` and `known_issue_forced_recovery_ignores_a_verified_member_after_a_pause_of_3_s` show what remains.
- **Review** (by a model): no existing test was changed. `data_loss_is_refused_while_the_last_copy_is_in_quarantine` now waits for the timeout, and takes 34 s; its limit is 90 s.
