# One compactor

## The problem

Every gateway ran seven loops on the store: compaction, tidying the archive, backfills, releasing deleted queries, masks, shared bins and the audit log. They lay in the package of HTTP handlers, on the real clock.
Gateways kept out of each other's way by rank: 20 minutes for each place in the order of names, and 20 s for backfills. So if the first gateway was down, files waited for 20 minutes.
The simulation ran none of the loops. It had a copy of one, and called the compaction of bins by hand.

## Options

| option | |
|---|---|
| A fifth kind of node | Operators would have one more thing to run. |
| Every gateway, but in one place | That keeps the ranks, and each idle gateway's requests to a bucket. |
| **One gateway, under a term** | Chosen. The leader already names a holder for alerts. |

The term fences nothing, because a bucket cannot refuse a late write. Every task was already safe when run twice, and must stay so. For the same reason imports keep their claims, and are still committed by the gateway that takes the request.

## What a single holder needed

- **A holder that cannot reach the store must lose the duty.** Before, the next gateway by rank stepped in without knowing why. Now a task that fails, or masks that take 5 s, start a probe: one write and one removal. The heartbeat reports a failed probe,
  and the leader prefers any other gateway. A former holder goes on probing, so the duty passes each gateway once and then stays. Reporting any failed task would have moved the duty for ever over one damaged file.
- **An import's gateway must tell the holder** that old days have changed. We first used an empty file in the store. That cost a listing in each round, and left a file behind a removed history, which two tests noticed. It is now a record of the coordinators.
- **Each gateway must still know that its view has the store's masks.** The loop used to tell it. Now a request looks until it has once found that so.

## Running it in the simulation

A task waits for the leader in the midst of its calls to the store, and the simulation has one goroutine. Rewriting each task as callbacks would have doubled it, and request handlers share three of them.
So the work is plain blocking code, and the simulation runs it as a coroutine that yields at each call to the leader. Crashes, pauses and a new term strike between those steps, and the store's own faults in the midst of them.
A scan of the archive has several goroutines, so the store's faults are there decided by a hash and not drawn from the seed. Seeds still replay exactly.

Runs last minutes, and begin on the hour. So they use a quicker pace, and mend 20 s at a time. They do not reach the hourly compaction of the archive by the loop, nor any expiry: tests of those packages do.

## What stays in the mergers

The plan was to move the mergers' remakes here too, and with them the stations' hold. They stay, for three reasons. These come from the code and from arithmetic: the move was not built, and so not measured.

- A gateway gets past readings from the mergers, as rows of 12 bytes. One missed bin of five minutes at 2 M readings a second is 7.2 GB, over the connections that carry the live answers.
- A gateway has room for only some queries' rows at a time, and reads the readings again for each such piece. Each merger makes only its own territory's.
- A merger's remake can order panes from the stations. A gateway can only have every reading. On a link that is too narrow for every reading, the frames would expire first, and the bins be lost.

## What stays outside the simulation

Each merger and gateway checks that its store has the cluster's mark, and that no later cluster has taken it over. Those two loops are about mounts, inodes and a second cluster, and the simulation has none of these.
They write only marks and the owner's files. Tests on real folders, mounts and a bucket cover them.
An import is committed while its request waits, so it is no background work. The move of 0.9.0's alerts runs once, and has a test that cuts it short at many points.

## What the simulation found

A backfill stops at a row that may yet come, and makes the later rows meanwhile. When it came back to that row, it took all later rows as written, also those that had been incomplete the first time.
They stayed missing for as long as the first row waited, which is hours if a station is lost. Three seeds of 40 showed it, with shards that move. The backfill now asks the store which rows it lacks, as the mending does.
Three seeds of 300 then showed a second cause. Queries that wait for the same row share a round, which ended with the first query's last row, so the others never got further. It now ends with the last query's.
