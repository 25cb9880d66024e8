# The pair

## The problem

The count of open bugs went from 46 to 26 to 36 to 36, and 16 of 50 known issues were side effects of earlier fixes. Raft was not at fault. The trouble was a log
that had to outlive its processes on disks that may lie, and recover without the centre. Every start had to be told from a rollback, a move and a copy, which
brought witnesses, leases, jumps, forks and voiding. Seconds are independent, so no log needs to live long. [Replication](../docs/replication.md) describes what replaced it.

## The options

They were judged by argument and with the model. Only the last was built.

| | verdict |
|---|---|
| Raft inside epochs of processes | As safe. It keeps elections, catching up, and three ledgers for each reading. It was the fallback if the pair's tail latency had been too long. |
| Segments that only the coordinator recovers | The smallest. But a station that dies together with the leading coordinator waits 2 to 5 s, and its readings become `late`. |
| Plain etcd | Unsafe with one old disk: B returns old while A is away, and B and C elect a leader that lacks a write. |
| **A fixed pair with a spare** | Either of the pair has everything, so it takes over without reading another log. Every answer now waits for one particular backup. |

With a third of the stations dark, a quarter of the groups lose two members. Two ways to let those go on were modelled. *Keepers*, a majority of other stations
that extend the ceiling, let 75% of the groups resume when half of the stations are dark, and every restart uses a keeper up. A short ceiling, which only all three members
together can pass, lets 87.5% resume. Both figures are calculated. We took the second.

## What changed between the design and the code

**An entry belongs to one second.** The design had one list of entries, each with a round's readings of several seconds and with the loans. A switch then needs a snapshot
of the open seconds, a cut needs to know what each entry bears on, and a loan needs a rule about the mark. With a list for each second, a proposal is just the open lists, reading back
and cutting go by second, and a loan is an entry that comes before the readings. The first guess was that the dictionary of vehicles could go too. But a reading is 16 bytes
without it and 8 with it, so a member keeps 12 sealed seconds in memory, and a proposal's entries are made plain.

**Entries are not chained by hash.** They go to one backup and are never replaced, so a term and an index already name a log, and CRCs find damage.
A chain would only expose a stolen writer that sends two versions, and it has nobody to send the second to. SHA-256 took 0.58 ns a byte here and CRC-32C 0.04,
which at 8 bytes on two members is 9 ns a reading. Frames are still chained.

**Two stations work out the last frames of a close.** The design copied the entries and trusted one station's digests. Agreement costs nothing more, and shows that the second disk can really make the frames.
Those seals stay out of the log until the close is committed, since another log may yet be chosen, and a log with no open seconds would then be copied without its entries.

**Freezing and fencing are two steps.** With one, every group that was cut off from the centre would stop for some seconds when the link returned.

**Seals are not entries.** A log's position does not count them, so two logs at one position may differ in what they have sealed, and must lead to the same frames.

## Wrong guesses

- *Patience should follow the round trip to the backup, sync included.* A member whose disk was steadily slow then raised its own allowance, and was never dropped.
  With a fixed allowance, every pair on one slow machine would switch for ever. Now the allowance follows the link alone, and a process takes over only if its own disk is clearly
  quicker than the partner is late.
- *A disk whose last sync was quick is quick.* When all disks stalled just after two of them had synced a round, those two replaced the third, for nothing. The spare now says that it is willing
  only once it has synced since the late member was due. That adds one sync to a switch for silence, and none to a switch for a closed connection.
- *A spare that is willing is quicker.* A writer whose own messages were slow blamed its backup, and switched on a reply that had taken just as long: 1,395 ms for an answer in place of 1,100.
  The reply must now come in half the time that the partner has taken.
- *A cut can simply stop at the newest seal that the member knows.* After a power cut that can be one second short of the record. The cut then took away the dictionary of a second that the close still had to read.
  Found by reading; the simulation's entries have no dictionary.
- *A switch only has to be quick.* With stalled disks drawn at random, the town's p99 was 1,020 ms, against 513 with Raft. The seals were on time. The dropped writer had not yet heard of the switch,
  and its speculative frame replaced its successor's at the mergers, which then had to fetch. Mergers now keep both, and the new writer tells the old one: 516 ms.
- *A new writer can wait a fixed 200 ms for resends, as a new leader did.* An election took 700 ms, so only dead leaders were replaced. A switch also replaces slow ones, whose stations hold most of the
  group's readings. With 250 ms of delay on one station's messages, up to 151 readings became `late`. The new writer now waits up to 300 ms for that station, and none does.
- *The median of the peers' clocks can be taken from one-way samples, as before.* With fewer messages, a station that was short of CPU saw them all 150 to 195 ms behind, and overruled its own right clock.
  Peers now bound the delay from both sides. In 24 simulated seconds that station lost 83 readings in place of 572 (Raft: 26), and one behind a slow link none in place of 595 (Raft: 644).
- *A log that leads to the sealed digest can answer resends.* A frame names no vehicle, so a replaced writer's last reading can pass for the one that its successor saved. An independent review found that.
  Trusting only logs with the final seal then left a second `unknown` for good, when the seal had reached neither disk that had its entries. Only a writer's own entries that were not yet durable are now distrusted.
- *One allowance suits both of the pair.* Over links of 10 ms a switch takes 160 ms until its first seal, so replacing a writer that froze for 300 ms cost 340. A backup now waits longer in step with the
  round trip, and that freeze costs 265 ms. A fixed 100 ms more did the same, but delayed every silent death on quick links too.
- *A restarted station is healthy once its new epoch has begun.* The old epoch closes a second or two later. Disks that were emptied in turn, by `/healthz`, took two of its members
  within that time, and left 1 to 4 s in doubt for good. The review's faults found it on real processes. A station now waits for the close: 319 incomplete answers became none, and nine nodes took 38 s in place of 26.
- *A replaced process need only hear the coordinators.* One that was cut off from them ran on, and its senders got nothing saved. It now asks its fellows after 5 s, as Raft's peers told it.
- *The mark can always go straight to the clock.* After a leap of 12 hours a writer never finished sealing the seconds between. It now leads the seals by at most 64 s, and the first
  version of that forgot that a grace may be 120 s. An independent review found both.

## A full uplink

Every answer waits for one backup, whose connection had an even share of a limited uplink, behind the forwards to twenty borrowers. Seals were late, and pairs switched, which made a hot station forward all its readings.
These are the p99 of answers in ms, with a third to two thirds of the readings shed. Each figure is one run of 25 or 30 s on three cores of a busy machine.

| | a stadium, 24 stations of 20 Mbit/s | 16 stations of 4 Mbit/s, 300,000 readings a second |
|---|---|---|
| Raft, with the even shares | 1,010 | 1,630 |
| The pair | 2,020 and 1,280 | 2,590 |
| With 500 ms more patience while the uplink is strained, and no frames for the backup then | 1,620 | 3,060 |
| **With the pair's messages and small writes going first** | 671 | 1,700, 1,670, and once 1.5% of the windows incomplete |
| That, and the patience | | 1,610 and 1,770 |
| That, the patience, and no frames | 714 | 1,340, 1,390 and 1,120 |

The first guess, that the timeouts were at fault, was wrong. Leaving out the backup's frames helps in the worst second of a threefold overload. But the backup then decodes, and its archive reports
the frames as missing meanwhile, so that went to [experiments](../experiments/strained-uplink) with the patience.

## What was checked

The model has one reading for each second, and finds all 18 of its planted bugs. Each of five faults from outside the fault model breaks an invariant, so those limits are real.

| seconds | switches | faults | states, all safe |
|--:|--:|---|--:|
| 1 | 2 | one old disk | 3.9 M |
| 1 | 2 | up to three emptied or copied | 1.9 M |
| 1 | 2 | clocks behind | 0.4 M |
| 1 | 1 | one old disk, and a hand-over | 4.2 M |
| 1 | 1 | up to three emptied or copied, and a hand-over | 2.0 M |
| 2 | 1 | one old disk, and the long ceiling | 0.5 M |
| 2 | 1 | clocks behind, and the short ceiling | 2.5 M |
| 1 | 3 | none but crashes | 1.7 M |

The simulation runs the real package for 90 s of faults in each seed, and then requires every group to save again, every epoch to close, and every frame to be on two disks, less one for a bad disk.
It found nothing in its first 3,000 seeds, which proved little until it had found its 26 planted bugs. Nineteen fell within 80 seeds. Seven took from 197 to 2,205,
most because they need the centre to be away for over 15 s and then to reach only part of a group. Those about ceilings, notes and pending epochs have scenarios of their own now.
A later sweep found one real bug. A damaged log had been cut past a seal that the chosen log had lost with its memory, so it could not serve as the second disk, and the epoch never closed.

In simulated time, with links of 1 to 4 ms, this is the latest that any seal came after its second's end when one of the pair failed. The grace is 500 ms, and a real new writer waits up to 300 ms more for resends.

| killed | power cut | paused | disk stalled, slow or failing |
|--:|--:|--:|--:|
| 514 ms | 708 ms | 708 ms | 508 ms |

A quiet station sends 6 messages a second. It syncs twice if its own round and that of the writer that it backs are within 20 ms, and otherwise four times.

## A long first grace through a close

A close ends the first grace of every second up to the mark, so with a grace of 90 s a power cut makes readings late that Raft would have saved. The next epoch now starts as far back as the grace allows, which leaves only the seconds up to the mark.

Those could stay open too. If a second were sealed only once the synced mark is a grace past it, whole evidence would bound the lost seals with no clock. But the open seconds have saved entries, which somebody must then go on from. Two ways were thought through, and neither was modelled or built:

- **The next epoch inherits them.** If it is fenced before it has synced them, they must go back to the old one, which is closed by then, or on to a third, whose first second may already be fixed. Two rows then have a claim on one second.
- **The epoch goes on with new processes.** Then a fence is no longer for good. A survivor's old evidence could close the revived epoch, so every report would need an incarnation, and every reader of a row would have to allow for its members to change.

Neither helps while a member stays dead, and a later grace already survives any close.
