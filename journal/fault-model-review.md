# Which losses are impossible to prevent

**Problem.** Six classes of losses and wrong answers were argued to be impossible for any store, and the authors of the fixes added further cases. A wrong argument would move a fixable bug out of the known issues.

A model that wrote none of the fixes checked each argument, by reading it, the code and its tests. No person has checked these verdicts, and none is a formal proof.

**The rule.** An argument stands if two runs that need different replies look alike, and no fix or refusal leaves the store usable. *Usable* means that no ordinary event needs an operator or fails a client for good:
a power loss that kills a server, a suspended laptop, a client that exits. A timeout does not refute an argument if every finite value leaves the same fault. Its value is then a choice, and is named below.

## Arguments that stand

| Case | Reason | Refusal that was considered |
|---|---|---|
| Two old disks, or old managers with most servers (B1) | No running node has a trace of the write | Waiting for all members needs an operator after each power loss that kills a server, and still fails with three old disks. A commit floor in the path of each write only enlarges the set that must be rolled back |
| Old managers beside the directory of a server that was removed later (B1) | That directory is one more old disk, and no running node knows of the removal | None |
| The last copy is lost (B2) | The bytes do not exist | |
| The only full copy beside a log replica is lost (B2) | The earlier data has then lost three disks. The later writes remain, the partition refuses requests, and a forced recovery keeps them for an export | Holding writes until the copy ends saves none of the earlier data. The first argument did not cover the later writes, which were deleted; it stands only since they are kept |
| A forced recovery beside a live primary | A server that is cut off looks like a lost one | Built: the recovery is refused until the operator removes that server |
| Most clocks start or drift wrong (B3) | The readings equal those after a long shutdown | An operator after each long shutdown |
| All clocks jump and stay (B3) | The readings equal those after a suspension | An operator after each suspension. The doubt of at most 60 s is a choice |
| All clocks stop, also with a lease (B3) | The readings equal those without a pause | For reads it is the default: no lease |
| A repeated write, and an error that describes only the repetition (B4) | It has the bytes of a second write | Refusing equal writes breaks every counter |
| A write that the network delays (B4) | It has the bytes of a new write | None |
| An item whose reply was written, or whose server crashed (B4) | RESP acknowledges no reply, and a successor cannot know whether one was written | A return would deliver items twice |
| A stop closes a pipeline that pauses between two requests (B4) | It looks like an idle connection, and the process must exit | None without a bound. The 500 ms are a choice |
| A lost `WATCH` whose transaction comes late, as another user, or on an older connection (B4) | It looks like a transaction without a watch | Refusing for ever lets each crashed client fail all later connections. The 60 s are a choice |
| Writes that a library reorders after a failure, and a replica read that passes a write (B5) | The application could have chosen that order | The server that knew the first order is gone, or never had both requests |
| The same at a graceful stop (B5) | A new request can pass any redirected one, and a server that exits must redirect or close | Forwarding, which is built, keeps the order only while the server runs |
| A write behind a failed one (B5) | It looks like the retry | Refusing for ever breaks pooled connections, and a close causes repetitions |
| Another cluster at the address (B6) | The handshake names no cluster | Mandatory credentials, as off loopback, do not help if two clusters share them |

No sum of `DBSIZE` can be exact for slot maps of every age (complete-scans.md). That argument stands too, but its case is a refusal, so the fault model omits it.

## Arguments that do not stand

These are known issues, unless they are marked as fixed.

| Case | Why it could be prevented |
|---|---|
| Old managers miss a failover whose few witnesses are down, and the replaced member takes over | The runs look alike, but the takeover could be refused while both other members have been silent since all managers restarted. That takes three faults, and one restarted log already waits for an operator |
| The return of an item recreates a deleted key | A pop of the last item and a `DEL` leave the same data, but the primary executes the `DEL`, and could cancel the return. Since fixed, except in scripts and across a change of primary |
| A direct connection loses its items if the primary changes before their return | The former primary knows that it wrote no reply. The proxy returns them in the same case. Since fixed: it returns them through its successor |
| A write outlasts the library's timeout without a stall | The server knows its age, and could refuse it before it starts |
| An abandoned write is applied after a stop of both clocks of its primary | Release 0.3.0 refused it at a busy primary, with a round trip to the manager. A connection that is not accepted yet is visible in the listener's queue; that part has since been fixed |
| A transaction without writes ignores its lost `WATCH` | The refusal of write transactions would work for it too |
| A program drops a server from its sum of `DBSIZE` at the first failover | Refusing `DBSIZE` in new clusters too prevents it. Each single reply is right |
| A short pipeline that pauses between two requests is repeated or reordered where the server cannot forward | The pause does look like the end of a pipeline. But one error behind each applied write, as for long pipelines, would leave the store usable |
| A forwarded write that got `UNCERTAIN` follows a later direct command | The fence of the proxy could be applied to forwarded writes |
| The intact tables of a last copy cannot be exported without its `MANIFEST` or catalog, or beside a corrupt block. The export of a log omits flushes, and list positions and removals | Those bytes exist |
| The writes that two old disks lost are deleted if the third member was removed meanwhile, or has a damaged table | They could be superseded too |
