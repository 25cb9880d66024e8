# The coordinators

They are on the path of no reading and no answer, so the questions were about safety and about crowds, not speed.
All figures are from one 32-core machine that was busy with other work.

## An embedded etcd whose disk may have gone back in time

Raft is safe only if a disk never forgets. Let A and B commit a query while C is behind. Roll B's disk back and stop A:
B and C elect a leader without the query. B cannot see from its own disk that anything is wrong, so *every* start has to
be treated as suspect.

| option | |
|---|---|
| Remove the member and add it again, empty | The usual advice, and our first plan. It needs a live quorum, so a restart of all three needs a second mechanism (`--force-new-cluster`, which drops entries not known to be committed). Between the two steps the cluster has two members, and a crash there needs a third. Not built. |
| **Take a peer's log before starting, and keep the identity** | One path for all cases, and the membership never changes. It costs a copy of the database at each start, and depends on etcd's file formats, through its own `wal` package. |

The argument is at the top of `internal/coordinator/etcd/quorum/status.go`. It needs **both** peers of a member that has restarted.
[Another entry](two-coordinators.md) says how two resume when the third is lost, and [a third](coordinator-recovery.md) how the two cases became one. The argument counts to three, so an embedded etcd has one member or three.

etcd's database has no checksums, so each of our transactions also writes a digest of all rows. Two guesses were wrong:

- *"If the rows match their digest, the file is sound."* A file cut to 9,000 bytes read as a new database with no rows, passed,
  and made etcd panic on opening it. The test passed once, and caught it the next time. The keys are now checked, and copied to a new file.
- *"bbolt's readers fail on a damaged file."* One flipped bit made a walk grow to 33 GB before the test's timeout. bbolt's own check
  runs in a goroutine where a fault cannot be caught, so `pages.go` walks the tree first, with every length checked.

`go test ./internal/coordinator/etcd -run Flipped -flips 600` then gave 353 flips noticed and 247 harmless. What can still pass is a flip in
one of etcd's own few counters, such as the applied index, that leaves it plausible. That matters only when all three
restart and that copy is chosen.

## Who leads

With a lease, a failover waits for etcd's election and then for the lease, which a new etcd leader renews. So with an
embedded etcd the coordinators' leader is simply etcd's, and the lease is kept for an outside one. Either way the fence is the
revision of one key, compared in every transaction. Reads go through it too.

The election timeout is 1.5 s, because etcd's leader sends no heartbeat while it waits for a sync on a disk that hundreds
of stations may share. With 16 stations as real processes, the time from the fault until a new query was acknowledged,
before writes waited for the in-sync set, which adds 0.75 s when a coordinator is lost:

| fault | seconds |
|---|---|
| none | 0.01 |
| SIGKILL of the leader (8 times) | 2.2 to 2.7 |
| SIGSTOP of the leader (twice) | 3.4 and 5.2: nodes leave a silent leader after 3.5 s, and the new one waits for three clocks |
| SIGKILL of all three, one disk rolled back, all started at once (twice) | 0.9 |

A killed coordinator was healthy again 0.1 to 0.2 s after its start, emptied or not.

## Revisions that outlive a leader

If only the leader knew what had changed lately, each failover would send 4,000 stations a whole view. So each stored row
carries the revision that wrote it, and the newest 4,096 removals of each table are kept as rows too. Any leader can then
work out any node's difference. A station's revision is that of the last change that stations see, so queries never wake one.

An outside etcd takes 128 operations in a transaction, and a founding has thousands. So a commit is a *sequence* of
transactions, ordered so that every first part of it is harmless: counters first, and the row that founds the cluster after its groups.

`go test ./internal/coordinator -run xx -bench Region -benchtime 1x`, one run, with all nodes in one process over real sockets:

| | |
|---|---|
| 4,000 stations, from their start until each has its view | 6.9 s, with their own decoding |
| 100,000 queries of 32 vertices, until a merger has them all | 5.4 s |
| one more query, until a merger has it | 2 ms |
| a new gateway, until it has them all | 2.7 s |
| an orderly stop of the leader, until the next has loaded everything and answers | 2.0 s |
| whole views sent to stations, that change of leader included | 4,000 |

## Placement

Stations form triples that keep each other's three logs, so one message and one sync serve all three. Triples are dealt from
distant thirds of a territory and then improved by swaps, against costs for sharing a machine, a neighbourhood or a zone. Swapping
with any triple at once left 45 of 400 groups across territories; trying the same territory first brought that under 40, the
test's limit, with no pair on one machine, in one zone or in radio range. Placing 4,000 stations takes about 0.1 s.

A member is replaced after 30 s of silence, counted only while the leader hears most stations, and only while the other two
members hold the log. So a leader that is cut off moves nothing, and a group that has lost two waits for the operator.
