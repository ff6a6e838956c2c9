# What proves that a recovery loses nothing

**Problem.** `SET k old`, copy one member's directory, `SET k new`, kill all three members, restore the copy and empty the other
two. `GET k` returned `old`, and the status was healthy. The rule was "two undamaged logs, or an answer from every member that is
not gone", and the docs claimed that empty disks "do not count". They did: each one removed a witness, until one log sufficed.
After an eviction, one old and one empty disk were enough. The swarm never combined them, because its fault policy had been derived
from the same rule.

## Options

| Option | Outcome |
|---|---|
| Keep the rule, correct the docs, and flag such a recovery in the status | Rejected. A flag does not undo a stale read |
| Accept one log that reaches a commit floor which the managers record | Rejected as a proof. The floor lags by up to 1.25 s, and in the example the kill follows the write at once |
| Record the floor before each acknowledgement | Rejected on reading. It puts a Raft commit on the write path, and healthy partitions must serve without managers |
| Always require two undamaged logs, and use the floor only to refuse | Chosen |

The two parts gain different things. The rule alone fixes the example. The floor alone does not, but it refuses two or three old
disks, such as a restored snapshot of all machines without the managers, which the rule accepts. It also lets `admin recover` name
the missing versions.

## Borderline cases

- **`admin remove` of the other members** used to make one log sufficient. It says that their data is gone, not that the survivor's
  is new, and it may precede the restart by hours. It no longer counts, which also leaves one command for the status to name.
- **A damaged log** is a prefix of unknown length, so it is no better evidence than an empty disk. One intact and one damaged log
  used to suffice, and now need the operator.
- **A log below the floor** is known to be old, and by the same argument could be excluded as a witness. It still counts: it uses up
  the one old disk that is assumed, and excluding it would stop every partition of two members that restarts with one old disk.
- **A primary that the operator has just appointed** has acknowledged nothing until it admits a member, so its log would be a proof
  if the floor were set to its last entry. That was dropped: managers that replay the same entry before and after the upgrade would
  hold different floors. The operator repeats the command.
- **A survivor that ran on after the others were emptied** could report an exact floor, since nothing commits meanwhile. Not built.
  It would matter only for a restart of that survivor before it has admitted a second member.

The cost is availability: a sole member that restarts now waits for an operator even if its disk is intact. Four tests that expected
such a recovery were replaced by tests of the refusal, and `chaos` and the audit take the operator's step and then require no loss.

## The cost of the floor

Primaries add their committed entry to the report that they already send each second. The leader keeps those from the current
primary, and only entries of that primary's own epoch, so a deposed primary or an abandoned history cannot raise the floor. It is
stored beside the map: inside `Configuration` it would cost an epoch and a push to all servers per partition and second.

Measured with scripted servers on virtual time, 1,000 servers and 16,384 partitions that all commit, over 5 s on a loaded machine:

| Leader | Reports without commits | With commits |
|---|---|---|
| Event loop | 169 ms | 204 ms |
| Longest turn | 1.1 ms | 1.6 ms |
| Background jobs | 0 ms | 44 ms |

With 300 servers and 2,048 partitions the difference was below the noise. Two things were not obvious:

- Raft retains up to 2,048 entries whatever their size. One command per second for all partitions would pin about 200 MB, so a
  command holds at most 1,024 partitions.
- The manager's checkpoint was triggered by the bytes of records, but each batch occupies a 4 KiB block. Four batches of 25 bytes per
  second would have grown the log to 650 MB (calculated). A checkpoint now also follows 4,096 batches.
