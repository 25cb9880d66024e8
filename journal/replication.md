# Replication: Raft on disks that forget

A reading is acknowledged once two of its group's three stations have synced it. That must hold through any crash, pause or
cut, and through one emptied, damaged or rolled-back disk among the three. etcd's Raft library gives the first half.
This entry is about the second, and about elections. What a round costs is in [rounds.md](rounds.md).

## A rollback cannot be seen

Checksums find a flipped bit. But a disk put back from yesterday's copy is a perfectly good log, whose owner has forgotten
votes and acknowledgements. So every start is treated as that case. The options were judged by counter-example, not by speed:

| a member that starts may vote... | verdict |
|---|---|
| at once, unless a checksum failed | Unsafe. A and X commit, X is rolled back, X elects B, which lacks the entry. |
| after catching up from a live leader | Unsafe. A is paused; X and B elect B and commit; X is rolled back; A wakes, still "leads", and commits something else with X. |
| after being removed and added under a new id | Safe, but every restart costs several commits by the other two, and a restart of all three still needs a second mechanism. |
| **after hearing the term and log position of every other voter** | Chosen. One rule for founding, one restart, all restarted, and an empty disk. |

The member takes the highest term that it hears and counts its vote in that term as spent. The best log that it hears of is its
*floor*: until it has reached that, it neither stands nor votes for anyone below it (`internal/station/replica/recovery.go`).
An answer counts only if it names the asker's random run number, so none is older than the start.

**The price** is that a member cannot return while another is away. With A down for good and X restarting before A has been
replaced, the log waits for A, although X's disk is probably fine. Nothing that X and B
know can tell that case from the first row of the table. Later seconds go to a [successor log](successor-logs.md). A rolling restart must wait for `/healthz` between stations.

Things that the rule needed around it:

- **Heartbeats carry no commit index.** Raft's own trusts the follower to have what it once acknowledged, and panics if the log
  is shorter. Clamping the index looks like the fix, but would commit a rolled-back follower's stale entries. It goes in an empty append, which is checked.
- **A leader never sends again what was acknowledged in its term.** When a rejection shows that a follower has gone backwards, the leader
  starts a new term. To make that test exact, overtaken messages are dropped. An ordinary restart causes no election.
- **A request for votes waits for the candidate's sync.** The library allows sending it sooner, but then no disk may remember the term.
- **Who must answer is read from the best answer,** not from the member's own roster. A removed voter stays on that list until one more change
  is committed, since until then it can win an election by the old roster. A newcomer needs only a majority, or it could not replace a dead member.
- **A station that leaves keeps a farewell** of a few dozen bytes. Three founders that had all left would otherwise found the group again.
- **The newest batch is written again at every start.** After SIGKILL or a failed sync it may be readable and yet not on the disk.

## What the simulation found

`go test ./internal/station/replica -run RandomFaults -seeds N` runs three groups on 3 to 5 stations for 20 simulated seconds of kills, power
cuts (also in the middle of a write, also everywhere), pauses, one-way cuts, loss, stragglers, slow, full and failing disks, bad disks one at a time,
stale views, replacements and new epochs. Every entry applied anywhere is held against all others; after healing, every group must be as the view wishes.

The first version passed 200 seeds and failed 17 of 4,000, by never electing a leader again. A *learner* had the longest log, so every voter was
below its floor, and a learner cannot stand. Leaving learners out of the floor was the obvious fix and is wrong: a member that has just been
promoted may not know it, and yet hold the only other copy of a committed entry. Now a member below its floor copies the better log when no
leader appears (`borrow.go`). Since then 10,000 seeds pass.

Planted bugs showed where random faults are weak. With the default 200 seeds:

| planted | caught by |
|---|---|
| no sync; acknowledging before the sync; no floor; one peer's word is enough | the simulation |
| no new term when a follower goes backwards | a scenario only |
| keeping one's own term; no farewell; accepting an answer from before the start; no borrowing | nothing, so each got a scenario, which now catches it |

## Elections

Raft is never ticked: its timeouts cannot be seeded, and ticks are wake-ups. Members canvass in the view's order, 60 ms apart, and a member that heard the
leader within 550 ms ignores a canvass. A station that finds that it was itself stalled listens for 150 ms before it blames anyone.
Simulated time from a fault, 100 ms after a round, until the next member leads (0.5 ms links, 1 ms syncs, 10 ms resolution):

| the leader is | |
|---|---|
| killed (its connections close) | 10 ms |
| without power, paused, or unheard | 610 ms |
| deaf (it resigns, and says so) | 930 ms |

A restarted member is healthy after 160 to 170 ms, whatever its disk. The lead returns to it after 3 s, just after a seal and with nothing outstanding.

## Limits

- Two bad disks in one group, the second before the first has caught up, can lose entries, and nothing reports it.
- Entries name vehicles. They leave the files within about 20 s of being compacted; a group without a quorum compacts nothing, and keeps them.
- Damage in the middle of the log discards all of that group's entries after its snapshot. They are fetched again.
- A full disk or a failed sync stops the station.
