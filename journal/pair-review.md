# A review of the pair

[The pair](the-pair.md) has a model and two simulations, and all three passed. But random faults had three times found nothing in this project where aimed ones found wrong answers.
So this is an independent review, by someone who wrote none of it. The code was read against the [invariants](../docs/replication.md#why-it-is-safe), above all where the model does not reach,
and each suspicion became a scenario in [seams_test.go](../internal/lab/sim/seams_test.go).

**It found eight faults. One changed a final status, three could lose saved readings, three stopped a group for good, and one cost time.** All are mended.
None was in the part that the model covers, and no scenario gave a wrong quantile.

## What was found

| | how it showed | the mend |
|---|---|---|
| **A saved reading became `late`, and one that was not counted was called `saved`.** Any log whose frame had the sealed digest answered resends. But a frame names no vehicle and no millisecond. | A dropped writer had one reading of a parked vehicle, and its successor saved another. 2 seeds of 6. | Only the logs in which a second was sealed answer for it. |
| **An emptied station was healthy before it had the frames.** The row of a running epoch has an old record or none, so every frame seemed beyond proof, and was passed over. Changing disks in turn could have lost the archive. | With the centre 40 ms away, the peers replied before the next row came. 5 seeds of 6. | It waits until it can check them, or all members say that they cannot. |
| **Clocks that leapt ahead made the coordinators forget epochs,** also those in doubt, whose members then dropped their logs. | The stations' clocks were two hours ahead for 10 s. | Rows age at most twice as fast as time passes. |
| **A close waited for ever for a dead merger,** which keeps its territory when there is no other. | A power cut after which one merger stayed down. | It is waited for until `--replace-after`. |
| **A group stopped for good if all its members vanished during a hand-over.** The pending epoch had a member that was heard, so it was never frozen, and no ceiling ran out. | A power cut at the first row of a drain. | A pending epoch is frozen with the one before it. |
| **After a leap forward, the writer sealed every skipped second, at quadratic cost.** The mark was durable, so a restart did not help. A machine that sleeps overnight causes this. | Six simulated groups took 3 s of CPU for a leap of an hour, and 37 s and 700 MB for four. Twelve hours did not end within 50 s. Raft took a year in its stride. | The mark stays near the seals, and an epoch that is far behind is fenced. |
| **That mend saved nothing with a grace of over a minute,** since the mark could not reach the present. | `grace_ms` of 120,000. | The mark may lead by the grace as well. |
| An epoch was not watched for stalls during its first grace. | With a grace of 55 s, a group that lost two members saved nothing for over 30 s. | It is watched from its first second. |

Two limits were missing from the published model: a station without a hardware identity, and the disk of a lone coordinator or an outside etcd.

For the first fault there were three options. A hash of the readings' identities in the frame would let whoever has the archive confirm a guess at a vehicle in a quiet second.
The writer's term in the digest would have changed the chain, the repair and a message. Marking the seconds that a log did not seal takes a few bytes of its state, and
costs an `unknown` where both of the right logs are away.

## What was tried, and held

- **Faults timed by the protocol's own steps,** on a hot cell's home and its borrowers ([turmoil_test.go](../internal/lab/sim/turmoil_test.go)): one disk that goes back by a moment or is copied to another machine
  beside its running original, one wrong clock, one-way cuts, torn commits and long absences of the coordinators. 1,500 seeds after the mends kept every promise.
- **The same with many wrong clocks,** up to 25 s off, and **with any number of disks emptied, copied elsewhere, or restored and marked.** 290 seeds of each gave no wrong count and no contradicting status.
  These two checked nothing else, and were not kept.
- **Stations that vanish for good** at a step of a hand-over or a close. In 1,500 seeds every group went on after `autonomy_s`. Without the mend above, 10 of 100 do not.
- **Resends** after a switch, two switches, a close, two power cuts, a lost disk and a drain of all three members: each kept its status.
- **The same at the ends of the settings,** for 200 seeds: graces from 50 ms, horizons from 2 s, and `autonomy_s` from 15. Two seeds had fresh readings `late`, both with a grace of 50 ms and a round of 1 s.
- **By reading alone:** loans through switches and closes; seals that were only in memory; entries that are compressed against earlier seconds; speculative frames;
  when a log is cut; the short ceiling; grants beside a failover; epochs of two members; the fences; the vote and the join of three and five coordinators.

## Wrong guesses

- A station that keeps restarting would swell its groups' rows until they could not be written. It loses its seats instead: 120 restarts made 6 epochs.
- The turmoil would find more than reading. It found nothing. Each of the eight needs a setting, a clock or a coincidence that no random fault draws.
- A log that was cut past a seal which the chosen log has lost seemed harmless, since two other stations would do for the copy. In an epoch of two members it never closed, as [the pair's own sweep](the-pair.md) then showed.
- The turmoil's first failure looked like lost data, and was the scenario's own mistake: it had let a second disk go bad.

## What was not looked at

- Real processes, real disks and the embedded etcd: every scenario ran in the simulation, whose store never goes back. The coordinators' recovery was only read.
- The upgrade of older folders, later graces at the stations, and a new cluster from a backup, none of which existed yet for pairs.
- Stolen stations, bans and masks, beyond a glance. Speed.

## What could go

The mergers' stamps, the wait for their word, and the later opening meanwhile guard only against several unmarked old disks, which the model excludes. They caused one of the faults above.
