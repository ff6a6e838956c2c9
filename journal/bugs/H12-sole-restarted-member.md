# H12: a sole restarted member waits for an operator

**Found by** the project's own records. A model checked the argument that no safe fix exists, and the argument holds.

Take two runs of a partition with the members A and B. In the first, they acknowledge a write, both stop before the commit floor is reported,
A returns with an image from just before the write, and B stays down. In the second, the write is never sent, both lose power at the time
of the image, and A returns. A and the managers have the same state in both runs, so a rule that recovers in the second loses an acknowledged
write in the first. The product promises to survive one old disk, so it must wait in both.

| Way out | Why it fails |
|---|---|
| Record each write on the managers before its acknowledgement | It works, but makes the managers a replica of every write, and no partition could write without them |
| A marker of a clean stop, or the boot id, on A's disk | An old image has the marker of its own time |
| Compare the time of A's last write with its last heartbeat | It bounds the age of the image by the heartbeat interval, within which writes are acknowledged |
| A survivor that outlives the others reports an exact floor | It is safe, but helps only if the survivor runs long enough to report and then restarts before it finds a second member. A power loss that is staggered by 20 ms leaves no such time |

The partition therefore stays down until another member returns, or `admin recover --accept-data-loss` runs, which loses nothing if the disk is current.
