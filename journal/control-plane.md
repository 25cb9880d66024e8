# The control plane

## The problem

Every station was sent every node, group and plan, and every merger every query. The leader also paused 100 µs for each station after a
broadcast, which is 4 s between two plans with 40,000 stations. We knew this from reading the code, so we first wrote `BenchmarkLeader`
(`internal/coordinator/scale_test.go`).

## The figures, in simulation

One real coordinator leads over a store in memory. The other nodes only send heartbeats and note their revision: there is a merger for 100 stations,
and there are four gateways and 25 queries for each station. Time advances by as long as the leader's calls take, and its link carries 10 Gbit/s.
Sockets, the decoding of heartbeats, etcd and the election are left out.

Each column is one run. The machine's 32 cores had a load of 100 to 800 from other work, and CPU is the elapsed time of the leader's calls on its one thread,
so **the times are too long by an unknown factor and vary twofold between runs**. Bytes and memory depend much less on that. "Before" is 18af4b3.

| | 4,000 before | 4,000 after | 12,000 before | 12,000 after | 40,000 after |
|---|---|---|---|---|---|
| bootstrap | 9.8 s | 7.4 s | 133 s | 17 s | 107 s |
| CPU | 2.1 s | 5.1 s | 41 s | 14 s | 83 s |
| sent | 5.0 GB | 0.7 GB | 43 GB | 5.7 GB | 60 GB |
| all queries registered | 2.4 s | 4.5 s | | 5.9 s | 67 s |
| sent | 1,840 MB | 256 MB | | 686 MB | 2,347 MB |
| cores when nothing changes | 0.15 | 0.07 | | 0.29 | 0.47 |
| a surge at 12 stations, until all involved have the plan | 1.3 s | 0.9 s | | 1.0 s | **1.7 s** |
| CPU | 0.5 s | 0.6 s | | 0.7 s | 1.5 s |
| sent | 94 MB | 13 MB | | 15 MB | 20 MB |
| failover, until a new query reaches the mergers | 1.9 s | 1.6 s | | 2.9 s | 9.6 s |
| sent | 0.6 MB | 0.1 MB | | 0.2 MB | 0.7 MB |
| the leader's heap | 79 MB | 92 MB | | 286 MB | 989 MB |

Before, the run of 12,000 got no further than its bootstrap in 200 s, and that of 40,000 did not finish its bootstrap in 400 s. An earlier run of 40,000
after the change took 189 s to bootstrap. The surge's time includes the wait for a heartbeat, but not the transfer in the stations' logs, which follows.
So this does not show relief within 2 s, only the plan's part of it. Nearly all of a failover is the new leader decoding a million rows.

## What a station is sent

| option | |
|---|---|
| Everything, but distant changes late | The bytes of a bootstrap stay, and a station that starts without coordinators would check its logs against stale rows. |
| A whole small view at each change | Simple, but a new leader would not know what anyone has, and would send 40,000 views. |
| **Changes to a set of rows that follows from the view** | Chosen. The set only grows, and only when some row changes, so the stored revisions say what a station lacks. |

The set is listed in `internal/coordinator/publish/interest.go`. Three things that rely on a view needed care.

- **A former member** needs its group's row to learn that it may delete the log. So the row keeps it among its `Watchers`. After a restore from backup, a station asks for the rows that its logs need.
- **A start without coordinators** asks others whether its rows are out of date ([saved views](saved-views.md)). One that had never heard of the group would have agreed.
  So each group has a fixed sample of about nine stations that are sent its row, and the station asks the sample of each of its groups.
- **Slot transfers** compare revisions of views. A station that a change does not concern gets the new revision, without rows, in reply to its next heartbeat, and does not write that to its disk.

The witnesses are the stations of the city file, which every coordinator has, so they are unchanged.

## Reaching a distant owner

Any station accepts any reading, also while no coordinator leads. Passing readings from neighbour to neighbour would take dozens of hops, and can end in a
dead end between two towns. Asking the leader alone would fail with it. Mergers have every group already, keep that on disk, and are connected to the station.
So the router asks them once for a group's members, remembers the reply, and asks again when it loses the group's leader. The coordinators are asked if the mergers are silent.

## What a merger is sent

The queries whose bounding boxes overlap that of its territories. It gets a full view when the layouts change, which is simpler than tracking what enters and leaves.

## What failed, and wrong guesses

- The first version worked out a station's rows with maps, and a library's test for primes. It sent a sixth of the bytes, and took seven times the CPU of the broadcast. Now the rows are a graph, and a walk marks its vertices.
  A bootstrap of 4,000 still costs more CPU than before, because each station's view is encoded for it alone.
- We sent a group's new commit index to all who had its row. In a bootstrap every station then got dozens of updates, and 40,000 advanced at a few hundred a second or less.
- We thought that sending was the only thing that grew. Finding a cell's home compared all stations, finding neighbours compared all pairs, and every commit that
  touched a group went through all groups. Those are gone. A few checks of all groups each second remain, and they are most of the idle cost.

## Not done

- The city file is sent to each new station: 1.4 MB with 40,000, and nearly all of the 60 GB. Stations could pass it on to each other.
- Mergers still get all nodes, groups and plans, and gateways everything. Gateways do not divide the queries.
- A follower could keep the rows decoded, so that a failover need not read them.

## What each node is sent

| node | its view |
|---|---|
| station | In a city of up to 96 stations, all nodes, groups and plans. In a larger one, those of its 32 nearest neighbours, of its own groups and their partners in slot transfers, and of a few stations spread over the city. It asks its mergers for any other group when it has readings for it. |
| merger | All nodes, groups and plans, and the queries whose bounding boxes overlap that of its territories. |
| gateway | Everything. |

Queries go in pieces of about a megabyte, and a new leader goes on where the last stopped. Every station needs the city file. With over about 900 stations it asks one of its mergers for that, and the leader sends it only if none answers.

The coordinators' `--neighbourhood` sets that 32, and 0 sends every station everything. It is fixed when the cluster is bootstrapped.

## What would break at ten times `region`

The leader has been simulated at this size. The rest is reasoned from [the runs on many machines](scaling-out.md#the-figures-before-hubs), and has not been run.

1. **Gateways hold every query and every answer.** A street takes about 4 kB on each, or up to 20 kB if it refreshes every second, whoever subscribes. Far beyond a million they would have to divide the queries.
2. **All queries pass through one leader and one etcd,** which take up to two million. A road takes about 300 bytes of each.
3. **Every merger is sent every group's row,** by the leader. That grows with the square: about 2 GB after a power cut to 10,000 stations and 100 mergers.
4. **Heartbeats** all go to the leader, on one thread, which also checks every group once a second. With its other work that takes about a tenth of a core for 1,000 stations.
5. **A query that covers everything** takes a pane from each territory. That is cheap, but it waits for the slowest of 40,000 stations. Each one that dies without closing its connections makes it up to a second later, once.
