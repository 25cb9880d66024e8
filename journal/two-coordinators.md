# Two coordinators of three

This design was replaced by [three coordinators or five](three-or-five.md). Its code is in release 0.7.0.

## The problem

A coordinator that starts cannot tell whether its disk was rolled back, so it [needed both others](coordinators.md). After a power cut from which one did not return, or after
a restart beside a dead one, there was no leader until an operator acted.

The rule was right. Let B and C commit a query while A is cut off. Roll B's disk back, and lose C. A and B now have exactly the disks that they would have after a
plain power cut. Nothing on those two disks can tell the cases apart.

## The options

They were judged by counter-example. Only the last was built.

| | verdict |
|---|---|
| Trust the two disks, as plain etcd does | Loses the query above, and revives a token that was revoked in that way. |
| Acknowledge only when all three have a write | Any two can resume, but one dead coordinator stops every write. |
| The same, but first record in etcd that a member is out of sync | Our first guess. That record is on B and C, and is rolled back with the query. |
| Refuse to resume when any node has seen a later revision | A query is acknowledged before a node has saved it, and the gateways may be gone too. It is kept as a second check. |
| Acknowledge each write only when other nodes have saved its revision | Safe, but every query would cost a sync on hundreds of stations, or depend on two gateways. It was [added later](bugs/two-old-coordinator-disks.md), against two bad disks. |
| One vote for each witness on who is left out, until all three are in sync again | An old majority and a resumed pair can reuse the same vote, and both acknowledge. |
| **An in-sync set, recorded by most stations, with a promise before each resumption** | Chosen. It is Kafka's in-sync set, with the stations in the part of Vertical Paxos's master. They are written to only when the set changes. |

## The rule

The code is in `internal/coordinator/etcd/quorum`. Steps 3 and 4 have since become [a vote](coordinator-recovery.md), with the same conditions.

1. A write is acknowledged, or shown to any node, only when every member of the set has it on disk. Each term begins with all three.
2. A member that is 0.75 s late is left out, once more than half of the [witnesses](bugs/retired-stations-stay-witnesses.md) have the smaller set on disk. It is taken back when it has caught up.
3. Two members that cannot reach the third both leave Raft. They ask most stations for the latest set, and for a promise to refuse every set of an earlier *generation*, which is the upper half of Raft's term.
4. They go on if both are in the set, or if one was in it as the very process that still runs. They take the better log, and end it with an entry of the new generation.

## Why it is safe

The assumption is the old one: at most one of the three disks is bad.

| worry | answer |
|---|---|
| The pair lacks an acknowledged write | Both were in the set, so both had it, and one disk is good. Or one has not restarted, so its disk cannot have been changed. |
| The pair reads an outdated set | A smaller set is used only after a majority has recorded it, and two majorities share a station. A set that only a few recorded is still true, because the leader waits for all three meanwhile. |
| The third still leads, with an earlier process of one of the pair | Its set holds a process that has left Raft, and the promise denies it another set. It can commit, but acknowledge nothing. |
| The third has applied entries that the pair lacks | They were never acknowledged. Generations exchange no Raft messages, so it leaves Raft and copies a peer's database. Plain etcd would diverge or crash here. |
| The third's log is longer, and wins a later comparison | The new generation's entry outranks every earlier one. |
| The pair dies after the promise | We thought that the old generation could go on with all three, and leave Raft when it was refused a smaller set. That was [wrong](coordinator-recovery.md). |

etcd does not say which followers have saved an entry, and a follower may apply an entry before it has saved it. So the leader asks each member to make two linearizable reads.
The first shows that the entry is applied. etcd sends the second only after it has finished saving.

## Moving a member

etcd derives a member's id from its first URL, and changes a URL only through the log. But every start already rebuilds the database, so it now writes the URLs of
`--etcd-peers` into it and keeps the ids. The survivors are restarted in turn with the new list, which this change made possible. Other nodes learn the new address from the
survivors' redirects and from the view, and try it in turn with the one that they were given.

## Figures

Real processes on one machine that was busy with other work. The times run from the start of the process until a coordinator leads.

| | first version | now |
|---|---|---|
| All restart but one coordinator, whose port refuses connections | 5.7 s | |
| One restarts with an empty disk beside a dead one, likewise | 6.5 s | |
| All restart but one, whose machine is silent | | 6.7 s |
| One restarts beside a silent machine | 12.9 s | 6.1 s |

In the first version every step waited again for the silent member. A member now believes a peer that has just done so. About 2.5 s of what is left is etcd's election.

In one run with 100 stations and no traffic, everything was killed, and one coordinator and five stations stayed down. A coordinator led after 6.1 s, and every group had a leader after 10.9 s.

## The price

- While one coordinator is down, going on needs more than half of the stations once in each term. Before, two coordinators were enough.
- The first write after a coordinator is lost waits 0.75 s, and every write waits for the slowest of three disks, up to that long.
- An operator is still needed when a coordinator was out of sync, and then both others stopped, and only one of those returns. That includes a power cut
  that takes one coordinator more than 0.75 s before the others, if a write falls in between and a different one never returns. `gridline resume-coordinators` then goes on with the better log.
- A new cluster needs all three once.

## Returning to the in-sync set

A member at first returned only if both of the leader's peers, asked in turn, confirmed within a quarter of the election timeout. So where all were slow, the set stayed at two until a write happened to find
the third on time, and one more failure could need an operator. It showed twice, when the race detector filled a slow machine and nine or ten tests waited a minute in vain.
Both peers are now asked at once, and the second may take that much longer than the first (`TestAMemberIsInSyncAgainIfItIsNoSlowerThanTheOther`). With 16 tests at once on two cores, two failed before, and none after.

In one of those runs a test also lost a lease of 3 s for lack of a core, as it should. So `.ci/run` now runs this package's race tests before the others.
