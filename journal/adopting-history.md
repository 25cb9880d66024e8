# History in a new cluster

An independent review restored a backup into a new cluster with the same store, and all history was `incomplete`. Bins are filed under their cluster and their query's generation, and both are new.
Editing a query's name in the backup also ended its history, since `restore --replace` deleted it.

| option | |
|---|---|
| Take over the old folder, and give the queries their old generations | It takes no time. But the new cluster must have made no query yet, the coordinators must accept generations from outside, and an old cluster that still runs would write to the same files. |
| Read through to a list of older folders | It takes no time either. But expiry, removal, imports and sums would each need to know of that list, for ever. |
| File bins under a hash of what the query counts | A deleted query's successor would see its history, which is promised not to happen. |
| **Copy** | Chosen. Bins are written anew with their heirs' generations. The archive's files name no query, so they are linked, or copied within the bucket. Nothing else in the system knows that it happened. |

Only the last was built. It can be repeated, since a reader takes each bin once.

A backup is meant to be edited, so an id proves nothing: a query with a new area must not get the old bins. The backup now has a hash of what each query counted, apart from the queries.
That an id can then be changed too was not planned. Older backups have no such hash, and the store does not keep the area either, so there a person must say that the file is unedited.

Masks were only at the coordinators. A new cluster would have served the bins of a stolen station as good. Gateways now keep them in the store too, and adoption leaves those seconds out.

## Copying failed, and 0.10.0 reads through

Copying grew to 2,800 lines, and had 27 bugs in two releases, of which 24 lost data or answered wrongly. Four stayed open. Nearly all came from one promise: that a restore works out which of two overlapping clusters had the senders.
It cannot. One reading that was sent to both clusters, and two alike readings, leave the same stores. And an old cluster whose store was away leaves no record of when it stopped saving.

| option | |
|---|---|
| Keep copying, and have the operator state the time of the move | It ends the guessing, but keeps the copy, its partial failures, and its loss of deleted queries. Not built. |
| One folder for all clusters, with an owner file | This was the plan. A bucket cannot refuse a late write, so the owner would first record up to which second it may write, and the next would begin after that. Two things stopped it before it was built. A cluster of 0.9.0 knows no owner, and if someone starts it again it writes empty bins under the new cluster's keys. And a new cluster has written its own archive before anybody restores a backup, so its mergers would have to change folders. |
| **A folder for each cluster, and read through** | Chosen, though the table above rejects it. The objection was that expiry, removal, imports and sums would each need the list of folders. They do not: one wrapper of the store unites the listings, and only the two parsers of file names know that a file may be cut off. Mergers know nothing of it. |

An earlier folder counts up to its last file at the restore, or the new cluster's first second if that is sooner. So the fence is in the readers, and needs no clock and no help from the old cluster.
The owner file only keeps a restore from taking a running cluster's history, and tells the loser to stop.

**The time of the move.** The new cluster's time up to the restore is hidden like a mask, since it may have stood by. `--moved` shortens that on the operator's word.
Ending it at the old cluster's last renewal was rejected: a cluster goes on saving while its store is away. Ordinary masks were rejected too: a move would add one to each of thousands of groups, which have room for 64.

**Overlaps are refused.** Keeping the old cluster's bins of a standby's time would need a second filter, on the new cluster's own files, into which compaction also writes the old ones. An operator can start the new cluster again, or give up that time.

**A wrong guess: that a restored query could simply have its old first key.** Streams, deletions and alerts take a greater first key for a newer query. A rule would have ignored a query that got an older key back, for good.
So the key of the bins is a field of its own, which a restore sets by an ordinary change. Two queries of one cluster exchange keys to move a history to a new id.

**A wrong guess: that all of 0.9.0's doubts were in the store.** Where it copied bins without an archive, only its coordinators knew that its own archive was falsely empty. On real processes, a move straight from such a folder turned three `incomplete` steps into `empty`.
A restore now finds those spans again from the copied rows, in the first days of the archive.

**Nothing of 0.9.0 is rewritten.** Its copies are ordinary files. Its notes in `_overlap` are read where they are, since moving them would mean rewriting archive files under their own names. `_idle` and `_origins.json` decided no answer.
A row that its restore had hidden behind a doubt is dropped by the next compaction. That bin was `incomplete`, and stays so.

**What was deleted:** all twenty files of adoption, but for three parts. `gateway/ask/adopted.go` is now `earliergraces.go`, since an earlier cluster's last seconds still lack their later graces.
Finding a query by its id, for backups of 0.7.0, is in `history/generations.go`. And `backup/history.go` still matches queries by what they count.
Tests of copying, of idle time and of merging two clusters went with them. Those of what stays now restore without copying.

**A stop beyond the retention** still leaves its middle without bins: after 60 s with a retention of 20 s, five bins of 5 s. Mergers skip those on purpose, since a leap of the clocks looks the same. No reading is lost, and the manual now says so.

**Measured,** on four shared cores, once each: a restore of 20,000 queries with their history took 10 s, against 4.5 s with `--no-history`. The size of the history adds nothing, since only its last day is read. A restore of one query took 0.2 s.
