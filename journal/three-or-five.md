# Three coordinators or five, and nothing starts without them

## The problem

In 0.7.0 the coordinators' store could go back: by `resume-coordinators`, or on two old disks. And a node could start with no coordinator, from a [saved view](saved-views.md).
So every fact in the store needed a second keeper, and every keeper a defence against old copies and thieves. That gave [an in-sync set with witnesses](two-coordinators.md),
rows that stations gave back, signatures on those rows, changes salvaged from gateways, skipped terms, and saved tokens. About forty of the [bugs](bugs) were in those parts, and nine known issues.

Users paid too. A query waited for the disks of most stations, and got 503 while half of them were down. And [the pair](the-pair.md) needs a store whose word is final.

## The options

| | verdict |
|---|---|
| Keep the witnesses, and mend the rest | Several of the known issues had no fix: each was two runs with the same disks and messages. |
| Plain etcd | One old disk and one dead member lose an acknowledged write. |
| Three, and a member that starts hears both others | Safe and small. But one dead and one restarted leave no leader until the first is started again. |
| **Three or five, with one rule: a start hears a majority and one more** | Chosen. Four of five go on beside a dead one, with no operator. |
| A member that starts first has the running ones evict the absent peer | Thought through, and not built. It would let five go on with two absent, but adds changes of membership to every restart. |

## The rule

The code is in `internal/coordinator/etcd/quorum`.

1. A majority commits a write, as in any Raft. Nothing else is waited for.
2. A member that starts does not trust its disk. It copies the log of a running leader, or begins a new generation with the others, from the best of their logs.
3. A generation takes all three, or four of five. That many share two disks with every majority, and at most one of those is bad.
4. Disks that are known to be empty or damaged must leave a majority. Otherwise the members stop with an alarm.
5. A leader also stops with an alarm if a merger or gateway has seen a later revision than the store had when the term began. The alarm is written to the store, so the next leader stops too. A station's word does not count, since a station may be stolen.
6. A node starts only under a leader, and says that it waits. One that runs goes on without.

We had meant any two known bad disks to raise the alarm. With five, two empty disks and three good ones provably hold every write, so they go on.

## What each part gained

| change | gain |
|---|---|
| No witnesses or in-sync set | A query costs one commit. See the table below. |
| No saved or borrowed views, no saved tokens | A revoked token cannot come back. Old copies of a group cannot answer before the coordinators have seen them. Four known issues. |
| No forced resume, salvage or recalled rows | No change is lost by an operator's command, and no station can write a row. Five known issues. |
| All of these | 4,206 lines of Go went and 602 came, tests aside. |

Seconds to register 5,000 queries through a gateway, 16 at a time, with 20 stations. The versions ran alternately on four cores of a busy machine, which shared its disk.

| | 0.7.0 | three | five |
|---|---|---|---|
| All stations up | 8.3, 12.8, 7.0 | 3.5, 3.2, 2.4 | 3.2 |
| Half of them dead | all refused | 2.8, 3.1, 2.4 | 2.5 |
| 200 queries, one at a time, all up | 2.2, 3.0, 2.2 | 0.60, 0.56, 0.48 | 0.75 |

The aim was 3 s, and half of the runs met it.

## What it costs

- After a power cut, a city saves nothing until its coordinators lead. In 0.7.0 it started by itself after 8 s.
- With three, a power cut from which one does not return needs an operator, who starts that one empty. So does one whose disk hangs at the start. With five, neither does.
- An old copy beside a second bad disk can go unnoticed, if no merger or gateway has run throughout. The witnesses used to catch that.
- Frames are no longer copied from a substitute that left its group under 0.3.0, in large cities either.

## From three to five

An existing cluster needs five to get back what the witnesses gave it. etcd's own changes of membership would have a log pass through four members, which the rule does not cover.
But the rule already does the hard part: two empty disks among five leave exactly a majority, so a generation begins only with all the old three. Its candidate writes the new two into the log that all then copy.
Members that were started with different numbers ignore each other, and a folder of five refuses to start as one of three. Without that it would pass for damaged, and two folders from before could outvote it.

## Wrong guesses

The quorum's simulation now runs three and five, and found all but the last of these.

- **A member should leave Raft only when enough peers answer it.** With one link cut, 9 of 100 seeds then never had a leader.
- **A latecomer may call the running members out as soon as it loses patience.** If another peer was still copying a log, the two kept undoing each other, in 1 of 100 seeds. Now running members leave only if fewer than four run together, and one that copies gets far longer.
- **A member whose copy has failed should hold back from when its first peer is willing,** as with two of three. With five, that wait was over before enough were, so one with a full disk won every vote. It showed in 1 of 3,000 seeds, and not in the first 400.
- **With five, a start beside a leader could do with one peer fewer.** By a counter-example, a member on an old disk could then vote twice in one term.

## Founding

Empty disks look the same at a city's first start and after everything was lost. 0.7.0 took them for a first start, and called the past `empty`.

| | verdict |
|---|---|
| Wait for an operator's order, `first` or `replacement` | Built first. Every script that followed the released documents then hung at its first start, and a forgotten step cost readings. |
| Refuse to found while any node of an earlier cluster calls | Built too. One forgotten node then blocks the new cluster for ever. |
| **Found at once, with an unknown past. `gridline found first` says that it was empty** | Chosen. A forgotten step costs only `incomplete` for windows that reach back before the start. `up` and `demo` say it themselves, in a new folder. |

The word is a file in a coordinator's folder and not a flag, so the same command line on an emptied folder does not say it again.

We had expected to need the cluster's id in event ids, so that a subscriber could not mistake a new cluster's query for an old one's. With a store that never goes back, only a new cluster can reuse a generation.
It now numbers its queries from the time of its founding, so generations go on rising, and the gateways' bookmarks for lost queries went.

## The stations' time

A merger that started with a wrong clock, while most links were slow, could not tell slow links from clocks that were ahead, and held up the queries of quick groups.
Since it now starts under a leader, it is told the stations' time with its first reply. The test that was expected to fail passes.

## Knowing that a process has ended

Silence proves nothing, and a name, an address or a disk can be copied. `internal/model/machine` uses only what two running processes cannot share: a port or a locked folder within one boot, and the firmware's UUID across boots.
`/etc/machine-id` would have been easier to read, but is copied with a disk. Where there is no UUID and no `--machine-id`, a reboot proves nothing, which costs time and no answers. `up` gives each launch a boot id of its own.

## How it was checked

- The quorum's simulation: 3,000 seeds of each story, for three and for five.
- `gridline-lab faults` with eight faults of coordinators and blackouts, under load, for three and for five. All promises held. With five, a restart beside a dead one took 8.9 s.
- Folders of 0.7.0 and of four earlier builds, killed while they took queries, with the leader killed earlier than the rest. Of 580 to 964 acknowledged queries in each run, 230 to 484 were on two disks only. None was lost. Two of those builds were also started straight away as five, and lost none. That was a script, and is not among the tests.
