# The end of doubt

**Decision.** A grant bounds how old a pair's readings may be. An unused second lets lost seconds be given up without asking any merger. A volume's stated id, with its directory and folder id, stands for a machine's.

## The problem

Two of six machines die, in two zones. Three of twelve groups lose their pair, and 21 to 25 s stay in doubt. We ran that on real processes, with 600 readings a second that are up to 200 s late, resends, and a `late_s` of an hour.
The machines were replaced with empty disks after a minute. The figures are from a busy machine.

| | before | now |
|---|--:|--:|
| readings that stayed `unknown` | 6,555 | 0, after one command |
| bins of 30 s that stayed `incomplete`, of 264 | 84: back to the cluster's start, and so up to an hour | 70: 270 s back |
| last window without a number, for waits of 0, 30 and 120 s | 199, 229, 319 s | 200, 230, 320 s |

Counting on arrival had not helped: any second in doubt may hold delayed readings of the whole `late_s` before it.
The first run also showed 348 wrong answers. That was the checker, which still read code 16 as the shortest of several graces. With exact ages it finds none.

## How far back

Nothing outside the pair knew how old its readings were, so the whole `late_s` really might lack one. To narrow that, a third party must know beforehand.

| option | |
|---|---|
| Acknowledge a delayed reading only once the spare has its frame | No doubt would reach back at all. But mergers would have to wait for the spare too, or they count what a resend adds again. Not built. |
| The spare notes the age, in memory | No coordinator is needed. But after any switch the spare is the dead member, and with three stations it may stay so. Not built. |
| The coordinators grant the age | One field of the row. Without a leader, an old backlog would be refused for as long as the outage lasts. |
| **That grant, or else the notes that all members already sync beyond the short ceiling** | Chosen. No message or file is new. A survivor's note shows that the grant may have been passed, and the doubt is then as wide as before. |

Ages up to 120 s need no grant, so a city with the default `late_s` runs none of this. A grant is a quarter more than was asked for and lasts ten minutes, so a steady feed changes a row every five, and one straggler is forgotten.
We first asked for the age of every old reading. Repeats then widened the grant, although nothing was logged, and the simulation failed. Only new readings ask now.

History and the archive gain from it through one note of a block, whose range of ages is shorter. Live queries do not: a window still needs every frame of its wait. Only waits of over two minutes could gain,
and a merger files a second's delayed readings only once it is complete, so that would have changed its filing, its open sums and its copies.

## Taking resends

A resend of a reading that the lost pair may have saved cannot be looked up. If it is saved again, no answer may count both copies. The operator may be wrong: the pair may run beyond a cut, and mergers may have all of its frames.

| option | |
|---|---|
| Close the epoch on the spare's log, and call the rest unobserved | The first proposal. An `ok` answer would lack a saved reading. |
| Mask the seconds, and wait until every merger has heard | Masks go by own second, hide other groups' history, and can be lifted. A merger that is cut off stalls it, and one that is forgotten defeats it. |
| Mark the frames that have such readings | Safe with any view. But mergers know what is missing only by second of arrival, so each of their paths would change. |
| **Leave one second unused, and never close the epoch** | Chosen. An answer with the new copy needs every second from the reading's own to its arrival, and so that one. Mergers are unchanged. |

The cost is one more second of outage when a group with a `late_s` goes on from a lone survivor. The readings that are taken show in no live number, since their windows may lack others. They reach the archive, and their senders get on.

Two cases have no such second, and their readings stay `unknown` until they expire: slots that the lost group had borrowed, of which there are 3 s, and an epoch whose end a hand-over had set.

Being started empty is not taken for the operator's word, since a pod may have been given the wrong volume. Being forgotten is.

The model (24 million states with a switch) finds eight planted bugs. It also refuted our first version of itself, in which a recorded second could be passed over:
a reading that is older than the reach does not need the unused second, so only seconds beyond the record and the survivor's frames may be.

The lab's first run of this broke its own check that all copies of a reading are told one age: the lost pair, or a borrower of whose loan only that knew, had told another. No node can know that age, so the check now allows it for readings from before a give-up. The simulation requires that all later copies agree.

## Twice in the archive's files

The independent check cut a pair off from all but one merger and its senders, gave it up, and sent everything again. That merger had archived the pair's frames, so 32,154 of 1.4 million rows were in the files twice. No answer was wrong, since each needs the unused second.
After two real deaths it can be the last second or so, which a merger has and the spare lacks. Rows have no ids, so the copies cannot be paired.

| option | |
|---|---|
| Leave all that is taken again out of the files | Most of it has no other copy, so that would lose saved readings. |
| Write the pieces of the given-up seconds again, without their frames | It deletes the readings that nobody sends again. |
| Archive a second only once the coordinators have recorded it, and never one that was given up | It loses the same, and mergers' views do not follow the record. |
| Mark the rows that were taken again, in a column | Chosen. Nothing is lost, and SQL can choose. Only files with such rows have the column `may_repeat`, and compaction keeps it. |
| Let SQL go by the names of `_lacking` files | No format changes, but a name spans minutes, so a feed that is always late would lose them all. |
| Have the writer mark them | Right with any view, but logs and frames would change. Not built. |

A merger marks a row whose own second is from `Oldest` through the last second of a given-up epoch of its shard, and which arrived after that. Most marked rows have no other copy, so the manual's query, which leaves them out, gives a lower bound for that time.

The first design stopped there, and trusted the merger's view. But a merger that is cut off from the coordinators gets the new frames, and knows of no give-up. It can never read the piece with the unused second. So a piece now waits while it has unmarked rows from before the end of an earlier piece that was never read whole. Stations keep those frames anyway.
We also feared that the coordinators could forget the epoch before the new copies were archived. They cannot: they already keep epochs for `late_s` behind the archive.

## Volumes

| evidence | |
|---|---|
| `--machine-id` tied to the station's name | It worked, but any copy passes for a reboot. |
| The file system's UUID, or the device's serial number | A snapshot keeps the first, and many volumes lack the second. |
| **`--volume-id`, the directory's inode and time of birth, and the folder's id** | Chosen. A copy of the files has another directory, and a marked snapshot another folder id. An unmarked clone of the whole volume is told only by the stated id. |

A process whose volume was taken away may still run, and a seal needs no sync. So the model has processes that go on without their disks. It finds no fault with three of them, and finds one as soon as such a process can sync.
Our first run on real processes proved nothing: all its machines shared a kernel, whose lock on the folder showed the end. `--boot-id` is now part of that proof too.

## Three zones, after all this

Six machines with TLS, 12 stations and five coordinators, under the same feed. Several runs shared three cores. No checked answer was wrong, and there were no gaps.

| scenario | windows | incomplete | readings left `unknown` | commands |
|---|--:|--:|--:|--:|
| Nothing happens | 7,969 | 0 | 0 | 0 |
| Each machine restarts; also with new addresses and ids | 2,522; 1,430 | 0 | 0 | 12, which are the restarts |
| A zone is dark; and one more machine restarts | 8,762; 15,340 | 0 | 0 | 0 |
| A zone is lost, and its machines are replaced under new names | 5,980 | 0 | 0 | 2, once the new machines are started |
| Nine machines, then three | 7,462 | 0 | 0 | 1, likewise |
| Two machines are dark for 3 min, with a `late_s` of 5 min | 19,136 | 5,632 | 240, and 498 were late | 0 |
| Their volumes move after a minute | 19,864 | 1,792, none after they started | 0 | 0 |
| Copies of their files are started with the volumes' ids | 2,158 | 1,320, as they must be | 3,695 | 0 |
| They are lost, and removed; or replaced | 11,466; 14,976 | 5,784; 6,024 | 0 | 1 |

While two machines are dark, readings that are already 200 s late run out of a `late_s` of 300 s. The run with nine machines showed that `gridline machine` went on with a removed coordinator, which was mended.
