# Changing the set of voters

## The problem

Six machines in three zones, with five coordinators placed 2, 2 and 1. A dark zone cost nothing. But one of the three coordinators that were left then restarted, and [had to hear four](three-or-five.md).
No leader could be chosen, its machine's stations could not start, and 99.5% of the windows were `incomplete` until the zone returned: 4,153 of the run's 14,014. No placement in three zones avoids that.
Replacing two coordinators took seven edits on the survivors, and five could never become three.

The store must still never go back, with one disk empty or old.

## The options

All but the last were judged by counter-example, and not built.

| | verdict |
|---|---|
| A restarted member trusts a disk that says it was stopped cleanly | An old copy says so too. |
| A member that starts has the running ones evict the absent | Too late. Two of five run, and cannot know what the absent two have committed with the third. |
| Seven coordinators, 3, 2 and 2 | A start needs five, and four are left. |
| etcd's own changes of membership | No pause in leading. But a log can then end in a change that may or may not be committed, etcd applies one only later, and the simulation's model of etcd would have had to get both right. |
| Each generation has just those who voted for it | Simplest. But the fifth of an ordinary start, a moment late, would cost a second generation. |
| **The set belongs to a generation, and the leader begins one to change it** | Chosen. It is how three already became five. Raft only ever sees one set. |

## The design

The code is in `internal/coordinator/etcd/quorum`.

1. **A majority that has not restarted begins a generation alone** (`stay.go`). Its logs are good, unless another process has committed under one of its names, or a disk was swapped under a process.
   For the first, a candidate says whose votes it will count, and each voter stops vouching for any process that is not among them. For the second, a member compares its disk with where the log ended in etcd's memory.
2. **A new set waits until a majority of the former holds its log** (`membership.go`). Any four of the old five then include a good disk that knows of the new set, and the best log says whose votes are needed.
   So two that were left out, and a third on an old disk, are three of five and wait. With a fourth they learn of the three, and wait for all of those.
3. **Until a set is known to have run, a generation needs enough of it and of the former.** Otherwise a change that was given up could come back, on one disk, and outvote what came after it.
4. **The set shrinks only to a bare majority's benefit,** after 12 s, and never below three. With four of five running nothing changes. Four voters commit with three, and start with three.
5. **The old voters stay a majority of the new set,** so a newcomer that dies or cannot copy stops nobody. Two of three admit one, and then the other.
6. **Addresses are part of the membership.** A member takes them from the newest log that it hears of, and they outrank the flags that an order has outdated. So a member on an old disk stops counting replaced machines as soon as it hears a good one.
   Nodes learn them as before, from any coordinator that turns them away.

The wait of 12 s is a choice, and was not tuned. A restart takes less. A longer one leaves more time in which a restart stops everything.

## What it costs

- **A restart in the first 20 s or so of the dark still leaves no leader,** until one of the dark two is started, even empty. No rule can help: the two that run cannot tell that from a run in which the other three have committed a write, and the restarted one's disk is old.
- **While shrunk, they are three.** If all three stop, all three must start, though the other two are back. If the two were only cut off, and two of the three die as the cut heals, five would have gone on. Growth takes 3 s of waiting and one change, which bounds both.
- Each change leaves no leader for 4 to 8 s, plus a reading and two copies of the store. With 600 MB of rows, and five members on four busy cores and one disk, shrinking took 29 s and growing 77 s. A dark zone used to cost no such pause.
- **A member learns addresses only from those that it asks.** Two of five were moved, the next two went dark, and the three that were left all restarted, the unmoved one with its old flags and a disk from before the move.
  It asked at the old addresses, so none led for the 40 s until the dark two returned. No write was lost. The moved two could have told it, since they asked it all the time; that is not built.
- Two fields of etcd's server are read by reflection (`unexported.go`).

## What went wrong

- **A leader took 4.5 to 11 s to leave Raft beside dark peers.** etcd's leader keeps asking each member for its version, and a stop waits for those calls. They are now given up, and the streams closed. It then took under a second. The simulation could not show it.
- **With four clusters on four cores, `gridline coordinators remove` did not end in 90 s.** Reading and copying the store outlasted the voters' patience of 4.5 s, so another stood, won, and knew nothing of the order.
  Voters now take the order from their candidate, and a member's patience starts from how long it took to read its own disk. Beside 16 busy loops on those cores, six changes then took one or two generations each, and 14 to 28 s. One took 85 s beside a whole test suite.
- A test had a leader whose flags named three beside two whose flags named five, and expected five. Only the leader admits, so all need the new flags, or `add` is used.
- We had thought that a majority could keep its trust through any vote. A voter that then never copies the log, beside a replaced process that does, breaks that. It is one of the planted bugs.

## How it was checked

The simulation runs the real decisions. It gained sets, addresses, orders, and five faults: a dark minority, its return beside an old disk, a change that is interrupted, a process that is replaced during one, and a disk that is swapped under a process.
The earlier stories run 3,000 seeds each, for three and for five, and the new ones 150 or 300. It is random, and not exhaustive.

Seven bugs were planted, and each loses an acknowledged write in it: a majority is enough to start; a new set starts at once; a set that never ran is enough; the candidate goes by its own set; a minority is sure of its logs; a voter goes on vouching; a disk that went back is trusted.
None was planted in the rule on addresses, which has one directed story.

## Figures

The six machines, with TLS and 600 readings a second, on a busy host.

| | windows | incomplete | over 2 s late | commands |
|---|--:|--:|--:|--:|
| A zone is dark, and a machine restarts after a minute: before | 14,014 | 4,153 | 292 | 0 |
| The same, after, two runs | 15,444; 15,652 | 0 | 39, all due in one second; 0 | 0 |
| A zone is lost, and replaced under new hosts: before | 7,540 | 0 | 117 | 15, of which 6 start the machines and 2 forget nodes |
| The same with `coordinators add`, a restart of each survivor on its old flags, and then a second dark zone | 4,134 | 0 | 74 | the same 6 and 2, and 1 |
