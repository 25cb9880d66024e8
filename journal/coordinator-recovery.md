# Coordinators that wedged

## The problem

An independent review left two healthy coordinators without a leader in four ways, on real processes. None gave a wrong answer.

| | |
|---|---|
| A second power cut fell just after the witnesses' promise | All three returned and worked, in the old generation, whose sets the witnesses now refused. Nobody noticed, since three need no witness. When one died later, the other two were not on record as in sync. |
| All three restarted, with one link cut or one disk hung | A member chose between "compare three logs" and "resume with one peer" by how many peers answered it. One that answered and could do nothing else held both others for good, and the status gave no reason. |
| The source of a copy froze, or its receiver | The other end waited for the copy's whole limit of 300 s. etcd cannot stop while its database is being read. |

The [in-sync set and its witnesses](two-coordinators.md) are a consensus protocol of our own, and nothing simulated it.

## A simulation first

The decisions were moved into functions, and put in a seeded simulation with a model of etcd, disks, links and three witnesses. After up to 30 random faults it heals everything,
applies one lasting fault, and demands a write within a minute. It always checks that the acknowledged writes lie in one history.

At c32675f each of its four tests failed in 137 to 235 seeds of 300. Seed 2 of the first is the interrupted promise, seed 3 of the third the cut link, and seed 1 of the fourth the hung disk.
The order of the old steps had to be written again for the simulation, so those counts may include faults of that copy. The new code has no such copy: the simulation calls the same `Next`.

## The options

They were judged by counter-example. Only the last was built.

| | verdict |
|---|---|
| Witnesses accept a set of all three, whatever they have promised | Mends the review's case. But if the third is slow from the start, the pair is refused, leaves Raft, compares three logs, and comes back in the same generation, for ever. |
| A refused leader gets a higher promise for itself, and stays in Raft | A pair may have begun a generation with a replaced process. Its entry then outranks the logs that hold the acknowledged writes. |
| Try a pair whenever comparing three has taken too long | Mends the link and the disk, and adds a case to two that already interfered: each chose its log alone. |
| **One vote begins a generation, with two members or three** | Chosen. It removes the comparison of three logs, the request to resume, and the rule that the lower name decides. |

A member now either joins two peers that have a leader, or takes part in a vote. [The package's overview](../internal/coordinator/etcd/quorum/status.go) has the steps.

- A vote is saved before the witnesses are asked, so a promise is never ahead of the coordinators' disks. If all three disks are old, the refused leader passes the witnesses' generation to its peers.
- A member counts because it has voted, and not because it answers. A vote needs a write, so a hung disk casts none.
- The candidate need not have the best log: it copies that first. So the one member that reaches both others can always win.
- Either end of a copy gives up after 5 s without a byte, and a whole copy has no limit.

## What the simulation found in the new code

| | the mend |
|---|---|
| A candidate whose disk was nearly full kept its votes, and failed to copy for ever | A failed step gives up the vote. |
| It then won again and again, although we rotated the order of the candidates | It lets a peer stand first. The rotation is gone. |
| To save 1.5 s, a member left Raft at once if its only peer was waiting. That could be the partner with which it had just resumed | Not for a peer that it admits. |

`go test ./internal/coordinator/etcd/quorum -seeds 6000` passes, for each of five tests.

Of 15 planted bugs, 14 are caught within 1,500 seeds. The rarest, in one seed, are a witness that ignores its promise and a copy that is not checked against its step. The first version of the faults missed six,
and gained a member that is replaced while it runs on with a partner, and the loss of both copies of a write. Not saving the vote is still missed, since the refused leader then repairs the generation.
It is saved for safety too: three could begin a generation that two begin again after a bad disk.

## Figures

Real processes on a busy machine, one run each: seconds until a query could be created.

| | before | after |
|---|---|---|
| One dies, after an interrupted resumption | never | 0.8 |
| All restart with one link cut | never | 2.7 |
| All restart, and one disk hangs | never | 5.4 |
| The source of a copy freezes | about 300 | 10.4 |
| The receiver freezes, and the third restarts | about 300 | 8.4 |

`gridline-lab faults --seed 2302 --faults 5 --together 1 --only restart-beside-dead-coordinator,blackout-one-coordinator-lost`, both versions side by side, seconds until the whole cluster had recovered:

| | first run | second run |
|---|---|---|
| before | 11.6, 8.1, 10.6, 7.3, 8.0 | 12.5, 7.5, 11.6, 13.9, 10.2 |
| after | 12.1, 11.3, 10.5, 8.0, 11.4, before the last mend above | 9.0, 8.3, 9.1, 11.7, 8.3 |

## The price

- The code grew by 375 lines, since decisions and steps are now apart.
- Two followers that restart at once beside the leader begin a new generation, and a member reads its database once more at each start.
- The model of etcd elects and replicates in whole steps. Real etcd is tested only by the package's other tests and by `faults`.

## An empty station without coordinators

The runbook said that an empty station restarts a stopped log even if no coordinator leads. It cannot: it has no view, and [takes none from a station](saved-views.md), which could forge tokens.
That rule stays. The runbook now says to mend the coordinators first, or to copy a peer's saved view by hand. A test does both.
