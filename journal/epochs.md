# Epochs at the coordinator

[The pair](the-pair.md) says why a group is a writer, a backup and a spare, in epochs. This entry is about the other side: when the leading coordinator
ends an epoch, whom it names in the next, and what the mergers need. The code is in [epochs](../internal/coordinator/epochs).

## The problem

When a third of the stations lost power under Raft, a quarter of the groups or more lost two members, and stopped until the power returned. No query over the whole city
had a number meanwhile. Bands of neighbouring stations shared their groups, and a shared zone cost less than being radio neighbours, so even three zones did not help.
The leader also moved no work while it heard fewer than half of the stations.

The aim was that every group with one survivor saves again within 30 s, with no operator, when half of the city is dark.

## What was measured

| | |
|---|---|
| 24 real stations, 9,600 readings a second, the western half without power for 70 s | All groups saved again within 20 s, and the whole city's windows were complete from then on. All 35 new queries were accepted. 10,233 answers were counted again, and none was wrong. One run. |
| The simulation, 120 seeds of 12 to 18 stations, with a third or a half dark, and in three of ten the leader too | 14 took under 6 s, since no group had lost two. Of the others, 88 took up to 24 s, and the slowest 28 s, with a grace of up to 3 s. |
| The leader alone, 500 and 2,000 stations, calm | 6 to 9 and 37 to 42 ms of CPU a second, and 7 and 28 kB a second to the store. |
| The same, in the 30 s after half have gone dark | 13 to 15 and 61 to 100 ms a second, and 43 and 165 kB a second. |

The last two are from `go test ./internal/coordinator/epochs -bench Leaders`, twice, on a busy machine. At 8,000 stations the store took 114 and 626 kB a second.
CPU there seemed to grow faster than the city, but a profile showed two fifths of it to be the simulator's own search for a socket. That is mended, and the figure was not taken again.

Most of the 20 s is the short ceiling: 4 s to call the epoch stalled, and then 12 to 15 s that its lost members may have been granted.

## Decisions

**The record is kept outside the rows.** In the rows it would rewrite every group every 5 s, and send each to its neighbours, mergers and gateways. It is in one key for 256 groups,
which has no revision, and a row gets it when it is written for another reason. A calm cluster changes no row. The ceilings are one more such key.

**Stalling is the one sign of trouble.** The first idea was to fence an epoch when two members are silent. But they may only be cut off from the coordinator, and after a change of leader all are silent.
So an epoch is fenced when it has made no progress for 3.8 s while one of its stations is heard. With nobody heard it is only frozen, which members never notice, and which is undone when two return.
Two minutes without a coordinator cost no second and no epoch.

**Seats change slowly, and members quickly.** A new seat copies an hour of frames, so a station that is away keeps its seats until `--replace-after`. There were three ways to make an epoch meanwhile:

| the third member | |
|---|---|
| The dead process | Nothing can switch to it, and it syncs no notes, so the group stops 15 s after the coordinators do. |
| None | Built first. It cannot switch either, and a close needs both disks. It remains for a city in which only two stations run. |
| A guest: any running station, with no seat | Chosen. The group has a spare again after 4 s, for two hand-overs. |

**The first epoch is not special.** A station's folder is known only once its role has started, which is after the bootstrap. So each group begins with a closed epoch that has no members, and
the usual rule opens the next. The seconds before that are empty by the same rule as any gap.

**Placement goes by a sorted list.** Stations are sorted by zone and then along the city, and those a third of the list apart share three groups. That gives different zones whenever none has over a third
of the stations, and otherwise a better station takes the seat. A seat compares at most 96 stations, so an outage costs time in proportion to its size. The price is that members are no longer in one territory,
so a merger talks to up to three times as many stations.

**Mergers make the empty seconds themselves,** from the row, so those need no station. Lent slots that a borrower's frame lacks count as empty only in the reply to a fetch: frames are clipped to the cells
that were asked for, and only there does the merger know which those were.

## Wrong guesses

- **That a merger need only report its last second.** A mark is 3 s ahead, so three copies that were 3 s old reached that second, without its readings, and the close made a second frame of it.
  Each live frame now carries the log's durable position, which takes a few bytes. Then the mergers restarted and forgot it, and the close went through after all. So it is written into the row.
- **That a pair drops a slow member.** Its patience follows the usual time of a sync, so a writer with steady syncs of 2 s was kept. Stations now report that time. A spare makes no syncs, and so
  looks healthy: hence the waits that double.
- **That a station without seats shows whether it is well.** One that reached no other station got its seats back. It now counts as failing until it has handed off its frames.
  But that needs every member, so beside a dead one it was failing for good, and the group stayed at two. A failing station is now preferred to one that is away.
- **That a moved member is no reply.** One move beside one restart left seconds in doubt for good, although the model counts the moved member as the one bad disk.
- **That the leader's estimate is the stations' time once three of them are heard.** It had not been updated yet, and was still the centre's. With those clocks two hours fast, a new leader fenced healthy epochs
  and opened the next ones two hours ahead. Only the stations' own clocks count now.
- **That the long ceiling is cap enough for a report.** A stolen spare could say that its epoch ends in fifty minutes, and the next one would start there, whatever was banned. It could also cause a hand-over every second.
  Such a report now waits until its second is near, and a group has one hand-over at a time.
- **That a member which is still counted as alive is a witness of a stall.** When the leader itself was cut off, its nodes timed out one by one, and it fenced healthy epochs in between. Only time in which a heartbeat has just come counts now.
- **That a guest is only ever the spare.** After two switches it writes, and routers asked only the stations with seats for the writer. Their readings were `unknown` until the next hand-over.
  They now ask every station of an open epoch. The members' hints then seemed needless, but [a router with an old view](bugs/a-router-missed-a-writers-return.md) depends on them.
- **That waiting 2 s for more evidence always pays.** It was also waited for from a station that had long been silent. In 400 simulated restarts beside a dead member the slowest group saved again after 14 s. Without that wait it was 11.3 s in 120.
- **That seats must go home one at a time.** Each took 7 s, so a group was whole 21 s after all had healed, in 2 seeds of 24 of one scenario. Two now move together if the third has the frames.
- **That a station which is heard again can take its seats back.** One that could send but not receive got and lost them every 6 s. Its view must now have moved since it was given up.
- An independent review found five more. A pending epoch with one living member was never frozen, so its group outwaited its autonomy. A close waited for ever for a dead merger that had no substitute.
  Clocks that leapt ahead for ten seconds made the leader forget rows. After a real leap, a writer made a frame of every skipped second. And a new epoch was not watched during a long first grace.

## What is left

Three unmarked old disks are outside the fault model, but are still caught if the record or a running merger knows better. Raft also caught them by its grantors, and by copies that lacked only the last round.
Those scenarios, and those in which a thief forges Raft's messages, are listed in withpairs_test.go, and do not run with pairs. No simulated thief forges the messages of pairs in a whole cluster yet.
The planner still weighs a backup's work as a Raft follower's, which is too much; measured load corrects that.
