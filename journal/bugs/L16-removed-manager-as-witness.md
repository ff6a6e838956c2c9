# L16: a removed manager vouched for an old disk

**Found by** the project's own records. A tester (a model) showed that it loses acknowledged writes within the manual's conditions.

**Symptom.** Of four managers, D was stopped and C's disk stalled. `admin remove D` succeeded with A and B alone, who then committed a
failover. B returned with an old disk, C and D vouched for it, and the failover was forgotten.

**Cause.** A removal commits with a majority of the new list, but a manager that has not seen it counts its witnesses in the old list. The
manual allowed D to start as soon as the command had succeeded.

**Fix.** The command succeeds only when a majority of the *old* list has the entry. Every set of witnesses then includes a manager that has it,
and the comparison after a restart already requires a majority under the latest list that it sees. The leader checks this before it proposes
the change, and again before it answers, with a fresh write on every manager. If the second check fails, the error says to keep the manager stopped.

**Test.** `removal_succeeds_only_with_a_majority_of_the_former_voters_and_can_be_repeated`. The tester's script now ends at its
`admin remove`, which is refused.

**Cost.** A group of four can remove a member only while the other three work.

**Not built.** A committed intent to remove would also drop the manual's condition that the manager stays stopped until the command succeeds. It
needs a new field in the replicated state, and so in the snapshots between managers, which would end rolling upgrades.
