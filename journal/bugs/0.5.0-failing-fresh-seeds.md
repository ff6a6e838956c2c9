# Three of 100,000 fresh seeds fail

**Found by** the swarms of commit 2b55a581, from seed 270310000 on: 80,000 of `swarm`, 15,000 of `outage-swarm`, 3,000 of `standby-swarm` and 2,000 of `delay-swarm`. None lost a write or gave a wrong answer. All three are open.

| Seed | Violation | What is known | Test |
|---|---|---|---|
| 270330072 | `admin init` times out | All managers restart during the initialization, and all servers are stopped for a removal. The partition is created, but the command gets no reply. e7a13d44 fails too | `known_issue_init_times_out_after_the_removal_of_all_servers` |
| 270332038 | Two members stay on one host for 176 s | It needs a cut from the managers, a restart of all servers, a damaged table and a rollback of the managers. e7a13d44 fails too | `known_issue_two_members_stay_on_one_host` |
| 270340132 | The restore of the archive's end is refused | Surges and a store that fails 30% of its requests cause gaps, and the new generation has no snapshot yet. The refusal looks right, and the oracle too early, but that is only from reading. e7a13d44 passes this seed | None |
