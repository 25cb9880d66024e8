# Fencing a station

## The problem

The runbook says to start an empty station in the name of one that will never return. An independent review did that to a station
that was only paused. In a group {L, A, B}, the new A and L saved 1,000 readings while B was away. Both were killed, and the old A and B woke.
They were a majority, neither had the readings, and they sealed that second as empty.

[Recovery](replication.md) makes a *starting* process learn what it may have forgotten. The old A had not started, so it
learnt nothing. It was a rolled-back disk with a full vote. Peers took any change of a sender's random run number for a restart, in either direction.

## The options

They were judged by counter-example.

| | verdict |
|---|---|
| The coordinators tell the old process to stop | Done as well, but not enough: it may reach its peers and no coordinator. |
| A lease | Unsafe after a pause between the check and the vote, and stops the city when the coordinators are down. |
| An id on the disk | A copy of the disk has the same one. |
| A new Raft id for each process, through the log | Safe, but the other two must commit the change. A restart of two needs a second mechanism. |
| Each peer refuses the runs that it has seen replaced | Two peers can see two processes in opposite orders, and a late message from a dead process displaces the living one. |
| **Ordered run numbers, saved by both peers during recovery** | Chosen. Recovery already needs every other voter, and every majority holds one of them. |

## The rule

It is in `internal/station/replica/fencing.go`. Each part was taken out in turn, and a test failed each time.

| part | without it |
|---|---|
| A message from a lower run is dropped, and answered with the higher one | The fault above. |
| Runs are in the write-ahead log | L and B restart, and take the old A back. |
| A standing counts only once its sender has the run on disk | Likewise, if they restart just after answering. |
| Every message lists the runs that its sender knows | A member that is new, or whose disk was emptied, is taken in by the old A. |
| A standing is discarded when its sender has restarted | L answers the new A, loses its disk, and commits with the old A. The new A then asks B, and finishes with a floor that is too low. |

The last two are the *crash vectors* of Michael, Ports, Sharma and Szekeres, "Recovering shared objects without stable storage" (2017).
The list is sent every time, at about 12 bytes for each peer, because knowing when it can be left out would need acknowledgements.
A start costs one more sync on the station itself, and one on each peer.

A process that is told of a higher run stops. Only in its first five seconds, and while it is still mute in every group, does it take
a higher one instead. That is for a new disk under coordinators that were put back from a copy. It is safe at any time, since the process then begins its recovery again.

## Wrong guesses

- **The time of the start as the run.** It needs no coordinator, and a wrong clock costs no safety. But in one of 500 simulated clusters a station
  started with its clock ahead, was heard by only some peers, and lost its log. Its next process was then told that it was superseded, by a dead one.
  The run now begins with the incarnation that the coordinators give. That also makes them and the peers agree on which process is the later one.
- **Refusing the old process's connections.** Other roles do that. Between stations it left the old process harmless but running,
  since no peer could tell it. Stations now let it connect.

## What else turned up

The change moved the chance events of one test, which then failed: with 1.5 s syncs and a dead leader, no leader was elected in 20 s.
It had passed by luck. A candidate gave up after 0.7 s, and then 1.4 s, long before the voter's disk had answered. It now adds twice the time that its own ballot took.

| 200 seeds, simulated | median | slowest | over 20 s |
|---|---|---|---|
| before | 21.0 s | 44.2 s | 110 |
| after | 5.3 s | 12.2 s | 0 |

## Limits

- The process that starts last wins. A machine that was given up and *boots* again takes the name back, with its old disk. That loses nothing, but it is
  the group's one bad disk until it has caught up.
- A peer whose disk hangs cannot save a run, and so keeps a restarted member mute. It could answer before.
- Only the logs are fenced. Until it is told, the old process can serve frames and take senders' readings. Its frames are of committed seconds, and its verdicts come from a leader.
- A station that [starts without the coordinators](saved-views.md) has no fresh incarnation. It counts on from its disk, and may outbid until it first takes part in Raft.
