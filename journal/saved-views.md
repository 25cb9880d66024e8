# Views on disk

This design was replaced by [three coordinators or five](three-or-five.md). Its code is in release 0.7.0.

## The problem

No node kept its view. With no coordinator leading, a city that had lost power saved nothing and answered nothing, though every reading and every log was on its disks.

That was deliberate. A fresh view gave a starting node three things: an incarnation that [fences](fencing.md) its predecessors, the commit indexes that reveal
[lost logs](lost-disks.md), and the news that its group was given up. A saved view gives none of them, and an old copy of a folder has a view that agrees with its old logs.

## When to use it

| option | verdict |
|---|---|
| Always start from the saved view, and catch up later | The fastest restart. But every restart would have the weaker checks, and an old disk would accept revoked tokens for a moment even beside a leader. |
| **Only after 8 s without a leader** | Chosen. An ordinary restart is as safe as it was, and [two coordinators](two-coordinators.md) usually resume in that time. |

## What takes the coordinators' place

| | without them |
|---|---|
| Fencing of stations | Unchanged: it never depended on the incarnation, only on the peers having saved a higher run. The process counts on from its disk, and may outbid what its peers know until it first takes part in Raft. |
| Lost or abandoned logs | The station asks eight others, spread over the ids, what their views say about its groups, and needs half to reply. It takes the highest commit index, and stays down if any knows a later epoch. |
| The name | The process asks for it when a leader appears. If a process that started later holds the name, and stays alive for 7 s, it stops instead. |
| Tokens | Those of the saved view work. The first view from a leader is always a whole one, so nothing of the saved view outlasts it. |

We considered copying the newest view from another station, which would also keep revoked tokens out. But a stolen station could then forge tokens and groups. A reply
about logs can only hold a station back.

That left two stations waiting for the coordinators, and their groups with them: one with an empty folder, and one whose saved view lacked a successor log.
The runbook said to copy a peer's file by hand, which trusts one station and checks nothing. Such a station now borrows a view that **two** others agree on, so one stolen station can forge nothing.
It is then like a station with an old copy of its folder, which the checks above already cover. Partial views differ between stations, so a large city still waits.
A successor with two voters waits too: with only one peer to ask, a member cannot tell whether it had stopped that log.

Changes are never applied to a saved view. If the coordinators were restored from a backup, its revision may belong to another history.

## The cost

The file is a snapshot followed by updates, each with a checksum. It is written in the background: at most every 2 s on a station, and every 200 ms elsewhere.
It is written afresh at each start, and when the updates outgrow the snapshot. A failed write is logged and tried again, and a damaged file yields an earlier view.

`go test ./internal/platform/node -run xx -bench Saving -benchtime 5x`, on a busy machine:

| | 400 stations | and 100,000 queries of 32 vertices |
|---|---|---|
| the file | 83 KB | 61 MB |
| writing it afresh | 1.8 ms | 1.05 s, of which 47 ms hold up the node |
| one more query, with its sync | 0.3 ms | 0.7 ms |
| reading it | 0.9 ms | 0.85 s, in the background |

Stations are sent no queries, so the first column is theirs. One already syncs its log several times a second.

With nine stations under load and every coordinator left down after a power cut, answers were complete 10.7, 12.6 and 13.5 s after the start, of which 8 s are the wait.

## A wrong guess

At first a process gave up its name as soon as the leader called the holder alive. A leader that was paused, or is new, does not know that. The simulation then had a process that had
run without the coordinators take the name from its own replacement, just after a change of leader. A new leader now takes a holder for alive until it could have reported, and the process waits to be sure.

Two processes that both started from one folder without a leader looked alike, and the one that reached a leader first kept the name. In the simulation that was the older one, and
its replacement stopped. Writing the run in the folder told a process only of the one just before it, and not of a third, or of one on a copy of the folder. Heartbeats now carry
the process's uptime, which orders any two without a wall clock. A delay can only understate the holder's, which makes the other wait.

The opposite mistake remained: a process took the name as soon as the leader called the holder dead. In seed 974 of the simulation at 6d9c25d, it was the leader that had been cut off, for 4 s.
An old merger reached it first, and the later one stopped. A holder that the leader knows to be later must now be called dead for 7 s. Stopping for a dead holder would be simpler, but could leave the name with nobody.

## Limits

The guarantees listed them until [0.8.0](three-or-five.md) removed saved views.
