# Two processes under one name

A node is paused or cut off, an operator starts another in its name, and then the first comes back. For stations that lost readings,
and their logs now fence the old process. This entry is about the other roles, and about who holds a name in the view.

## What happened

All on real processes, before the change.

| role | what happened |
|---|---|
| coordinator | **Acknowledged queries were lost.** Pause A, and give its address to a new machine. Pause B, and create queries. Kill the third and the new A, and wake A and B. They elect a leader that never saw the queries. The first run of `faults --only duplicate-coordinator` showed it. A token's revocation is a row in the same store, so it was as open to this; we did not run that case. |
| merger, gateway | The two took the name from each other for as long as both ran. The address in `/v1/status` changed 66 and 64 times in 10 s. No answer was wrong or missing, of 11,257 and 11,187 that were checked in 100 s of this. |
| station | The same fight over its address: 64 changes in 10 s. |

Now the address does not change, and the old process stopped 0.2 to 0.4 s after it was woken.

## Who holds a name

| option | verdict |
|---|---|
| The later start time wins | A restart with a clock that is behind would be refused. |
| A counter in the node's folder | An emptied or copied folder has a low or an equal one. |
| The first holder stays until it is silent for a while | Every ordinary restart would wait that long, and a paused node is silent too. |
| Any new random id wins, and the old ones are remembered | The list grows. A delayed first report of a process that is already dead would stop the live one. |
| **The leader numbers the processes, by compare-and-swap** | Chosen. |

A process asks for its name and says which incarnation it replaces. The leader writes the new one, which was the revision of that commit ([now a count](two-histories.md)), so it also
grows when a node is forgotten and joins again. The role starts only after that, and never asks again. A process that was paused before it learnt that it had the
name may still ask, but it has done nothing yet, and nobody could tell it from one that started later.

A restart now costs a commit and a small update to every node. A merger was healthy 499 ms after its start (median of seven), and 498 ms before.

The connections carry the incarnation too. A node keeps one connection for each name, so an old process that cannot reach the coordinators could otherwise go on taking its successor's messages.

## etcd

etcd knows a member by its URL. Our first guess was that this protects it, since two processes cannot listen at one address. But an address can move,
by DNS or with a virtual machine, and the old process can also take part through connections that it opens itself.

| option | verdict |
|---|---|
| Remove the member and add a new one, as etcd's manual says | It needs a majority, which a cluster that starts after a blackout does not have. We could not tell a replacement from a restart, either. |
| The old process checks for itself | It can be paused between the check and the vote. |
| **Both peers register the new process, and send nothing to an earlier one** | Chosen. A start needs both peers anyway, and every majority has one of them. |

etcd lets us add no header to its requests, but it sends the URL that the member advertises, so the process's id rides on that. etcd refuses such a URL until it has a log.
So a member of a new cluster starts etcd once to write that log, and then again. A new cluster of three stations served after 2.2 to 3.6 s, and 1.7 to 2.6 s before (six starts each, on a busy machine).

With the fence switched off, `TestASupersededMemberNeverVotesAgainAndStops` failed three times of three.

## Supervisors

The first version exited with 1. `gridline machine` and systemd would then have started the old node again, as a new process that takes the name, and the other machine would have
done the same, for ever. A superseded node therefore exits with 3, and neither starts it again.

## What is not covered

The simulation has this fault for mergers and gateways only. It has no etcd, and it does not model the incarnations on connections, so there the old process does take messages until it stops.
