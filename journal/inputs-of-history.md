# History's inputs

**The rule:** keep each input until its bins are stored, or say that you gave up. A bin has two inputs, the stations' frames and the query.

## The problem

Deletion dropped a query's row at once, though history still needed it. So each bug added a place that kept it again, and five open bugs were the gaps between those places.

| place | kept by | for | lost or overrun when |
|---|---|---|---|
| `unrecorded` | coordinators' records | mergers that were away | It was outside admission, and refused deletions at 64 MB. |
| `departed` | a merger's memory | its last bins | It was outside the budget. Mergers of 400 MB [took 877 MB](bugs/deleted-queries-outgrew-memory.md). |
| `_deleted` | a gateway, at the deletion | listing and reading | The store was put back. |
| `_standing` | a gateway, every 2 s | a store that is put back | A backup fell between a bin and that note. |
| `_unmended` | a gateway, at the deletion | mending from the archive | The store failed and the gateway stopped, or the store was put back. |

Frames had two gaps: no hold until a merger had reported, and a suspension that let them go in silence.

## What was chosen

**One row at the coordinators.** Deletion moves the row to a hidden id in the same log. It is sent in pieces like any query, only to the mergers near it, and counts in every sum that admits queries. It is smaller than the query was, so no deletion is refused.
A gateway releases it once the committed hold has passed its last bin and the store has its definition.

**One definition in the store,** in `_queries`, before any bin. Each writer adds the parts that it knows and the store lacks: the packed row, the description for the API, and the time of deletion. A query is deleted if it is defined and does not stand.
Files have many queries and an index, so a writer checks from a listing and a few small reads, and caches nothing that a store which is put back could make false.

**Giving up is announced** ([the proof and the order](bugs/a-long-suspension-loses-bins.md)).

`departed` stays in name, as the recorder's list of work. It is derived from the view's rows and shares their memory, and a restart loses nothing with it. It caches which territory owns a query, which takes compiling, and covers the moment in which a changed query's next generation is being compiled.

## Options

None of the rejected ones was built, except where a figure is given.

| option | why not |
|---|---|
| Keep the row until the mending has passed it too | That was the plan. It holds admission's room for hours, and a store that is put back after the release still could not be mended. With the area in the definition, the mending needs no row. |
| Keep using the coordinators' records, for longer | Every merger and gateway gets all of them in one message, and the limit on them refuses deletions. |
| An end in the query's own row | Its id must be free at once, and every reader of the queries would have to skip it. |
| Only gateways write definitions, and mergers wait for them | History would stop with the gateways, and the bins that refill an emptied store would come first. |
| Send mergers the requests, so that they write whole definitions | A request has the area as text, and every merger would hold a second copy of each. |
| The definition in each file of bins | It would be written 288 times a day. |
| Keep `_deleted`, a file for each query | Standing queries need the same record, and a million files are too many. Deleting 100,000 took over a minute. It now takes 15 s, on four busy cores. |
| Count deleted queries against their token | "Delete one, and make another" would be refused at the limit for a quarter of an hour. |
| A row of bins that says "suspended" | It would enter users' SQL, and pass for a recorded bin in every check. |

## Costs

- A deleted query's area stays in the store with its history, packed. Its token was already charged for its whole request.
- A merger lists `_queries` twice and reads the indexes that meet its keys, each time that it writes. A gateway no longer lists anything while the queries do not change.
- A remake may take a quarter of a merger's limit, frames included. It had a sixth for its rows, and no bound for frames. With 4,200 long roads that came and went while the store was away, a restarted merger of 400 MB peaked at 383 MB under 0.9.0, and now at 250 MB. Their bins were back after 41 s and 24 s. That is one run each, on real processes.

## Wrong guesses

- **Half of a remake's old room for frames, by the usual guess of 32 kB a frame.** A silent group was then read 27 s at a time, with a wait for each, and `TestQueriesWhoseBinsCannotBeMadeAgainHoldUpNoOthers` failed. A group that has sent nothing now counts only its cells.
- **A definition can be dropped once another file has it.** Two gateways that compact could each drop theirs for the other's. A rewrite now drops only what its own files repeat.
- **The simulation's first failure was the system's.** It was the check's, which forgot that a grace of 3 s ends a deleted query's last bin sooner.

## What 0.9.0 kept

The leader gives rows to the queries in its records, and uses up a key, so that no older report of a merger releases their frames. Gateways move the three folders into `_queries`, and look for them again before each listing, since an old backup may be put back.
The tests use what 0.9.0 wrote, and stop the migration after each change. On real processes, a killed cluster of 0.9.0 had a query in each place. After the upgrade all were listed with their names, and their counts were those that the senders had been told, with and without the archive, and after a stop beyond the retention.
