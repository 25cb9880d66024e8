# Frames on disk

**Problem.** The city makes 1,200 frames a second, counting each member's copy: 30 KB each, 36 MB/s. On one machine they share a disk
with 400 logs, whose syncs every acknowledgement and every seal wait for. A frame need not be durable at once, since the log can
make it again, but it must be before the log is cut.

## How they are written

`go run ./framefiles -way NAME` in `experiments/` writes that load for 40 s, with each station needing its frames durable every 20 s, and
times a log's syncs meanwhile. The machine was shared. Its load average was about 6 in the first series and 90 to 240 in the second, whose sync times say little.

| way | cores, first | cores, second | a log's sync p99, first | second | peak memory, second |
|---|---|---|---|---|---|
| a file for each frame, synced before the cut | 0.80 | 0.52 | 5.8 ms | 17 ms | 42 MB |
| one file a station, synced after each frame | 0.63 | 0.66 | 32 ms | 31 ms | 35 MB |
| one file a station, appended to at once, synced before the cut | 0.10 | 0.23 | 4.1 ms | 21 ms | 35 MB |
| **one file a station; gather in memory, then write and sync** | 0.26 | 0.13 | 5.2 ms | 22 ms | 786 MB |

(In the first series gathering copied frames into one growing buffer, which the archive does not do. The second is the program as it stands.)

The first two lose clearly. We expected gathering to beat appending, with a sixtieth of the system calls, and **the measurement does not show that**:
the two are within the noise of each other, and gathering costs up to 2 MB of heap a station, where appending leaves those bytes to the page cache.

Gathering was kept for a reason other than speed. After a failed sync, written bytes may be gone, and the log makes a frame again only at a
restart. With the frames still in hand, the archive starts a new file and carries on, and serves them from memory meanwhile. The same
goes for a full disk. If memory comes to matter, `writeBytes` trades it for syncs.

## Finding them again

Memory holds 32 bytes for each frame, 350 KB for a station's hour. An entry for each block of frames would be smaller, but then
further frames for old seconds, repaired frames and repeats would each need a case of their own. With the checksum as the key, they are all one insertion.

`go test -bench . ./internal/station/framestore`, an hour of a mean station (324 MB), cache warm, without the cost of sending:

| | |
|---|---|
| opening the archive | 1.7 ms |
| fetching a group's minute (1.8 MB) | 0.65 ms |
| the same for a tenth of its cells | 0.47 ms |

A fetch for a few cells still reads whole frames, because the checksum is of the whole. A checksum for each share could save most of that 0.47 ms,
but would have to be computed for every share written, fetched or not. It was not built.

## Three ways to lose a confirmed frame

Each comes from replay after a restart, which adds frames that the archive thinks it has. It skips them, confirms the sync, and the log is cut.

1. The process died between a write and its sync. The frames are found, in the page cache only. So a file without a footer is synced before it is believed.
2. A footer reached the disk before the frames that it lists. So it is written only after they are synced.
3. A sync failed, and the bytes are still readable from the cache. So the file is cut back and never written again.

The third is not wholly closed: a process that dies between the failed sync and the cutting may later believe bytes that a power loss then takes.
That is one damaged disk among three, and is repaired like any other.

The seeded test of crashes and power loss fails, as it should, when either the sync of a write or the sync of case 1 is taken out.

## Repair

| option | |
|---|---|
| A member asks for the seconds that it lacks | It cannot know that a second had a further frame, nor whom to ask once all the old members have been replaced. |
| Copy whole files | Members' files differ, since each mixes three groups in its own order. |
| **Whoever has frames tells the members a digest of each 64 s** | Chosen. It is about 500 bytes for an hour, twice a minute, and at once after a start, a change of members or damage. |

A member that sees a different digest sends the checksums that it has, and gets the rest, newest first, at up to 4 MB/s. On a real cluster of four, a station
that was restarted with an empty folder had fetched all that it lacked (1,325 small frames) when we looked 23 s later.

Scrubbing goes backwards in time. Forwards from the oldest frame, at the speed of writing, it would only ever check what is about to expire.
It reads about as much as is written, and a frame may wait for half the retention or more before its first check.
