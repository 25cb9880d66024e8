# Tags

**Decision.** A reading has one optional tag of up to 12 characters. Its number is the name itself in base 40, so no two names collide and no node keeps a list.

## The problem

`add-routes` named a query for a route and counted every bus: on four days of Austin's feed, 61% of the readings were other routes'. Fleet and supplier were dropped without a word.
Users think in names. A column needs a number, and two names with one number would be a wrong answer. A station must go on saving while the coordinators are down, also for a route that is new.

## From a name to a number

| option | |
|---|---|
| A 16-bit hash | 100 routes collide 7% of the time, and 300 half of the time. |
| A 64-bit hash | Any name fits, and a collision is very unlikely. But nothing could notice one, and the archive could not show names. |
| A list in the view, and 16 bits | The smallest column, and the one that we had planned. But a new name needs the coordinators, or else its readings are refused or lose their tag. The list must also reach binary senders, imports, backups and every cluster that continues the archive. |
| Names in each batch and frame, with local numbers | Any name fits, and no list is needed. But batches are joined in place from router to log, and each join would have to renumber. A table for each process can be filled by one sender. |
| The name in 32 bits | It fits in the padding of a reading, but holds 6 characters. |
| The name in 16 bytes | Any text, but every reading in memory grows by half, with or without a tag. |
| **The name in 64 bits** | 12 characters of 40, or 10 of 84 with capitals. We took the length. |

Only the last was built. Its price is the limit on names. Route ids such as `550`, `17289_700` and `IDFM:C01371` fit. `MTA NYCT_M15+` does not,
so the GTFS bridge gives such an id 56 bits of a hash, and `add-routes` checks every id of the schedule for a second one with the same tag. Only an id that the schedule lacks could escape that.
A file's column of routes gets the same form.

The first copy of a reading stands, as for its heading and class. To make the tag part of its identity would count one vehicle twice in every query without tags.

## The column

| where | without tags | with them |
|---|---|---|
| A sender's batch, and one between stations | as before | 8 bytes more for each reading of that batch |
| The log, and a compressed frame | as before | each distinct tag once, and a packed column of places |
| A frame in memory | as before | 8 bytes for each reading of that cell |
| Compact frames | an adaptive bit for each cell | only if a query there has tags |
| A block of the past | as before | a cell is split by tag, so a row stays 12 bytes |
| The archive | no column | text, in runs |

A tag is not in the log's dictionary of vehicles, where it would have cost next to nothing. That would have made every feed's entries two thirds larger.
A `Reading` in memory does grow from 32 bytes to 40, and an import's temporary file with it.

A wrong guess: a third flag in a compressed share's low bits looked free. It cost feeds without tags 0.002 bytes a reading, so only shares with tags now pay.

## Filters

The vector instructions test a class and a heading. For a query with tags, the readings that pass are first marked with one class in a scratch column, and the same instructions do the rest.

Readings that are left out only for lack of a tag are counted, like those without a class. A third counter would have changed panes, bins, sums, tables and their files.
So the two share one, which a query with tags calls `without_tag`. The price is that it does not say which of the two a reading lacked.

## Figures

All are from a busy machine, on one core, where two runs of one program differed by up to a half. Without tags, the better of two alternating runs:

| | before | after |
|---|--:|--:|
| Forwarding, ns a reading | 27.5 | 26.2 |
| Accepting into the log | 75.7 | 66.6 |
| Making a frame | 20.1 | 18.5 |
| Reading JSON | 404 | 401 |
| The panes of 5,000 queries, ms | 131 | 122 |
| The log, bytes a reading | 5.732 | 5.732 |

So no cost shows, though one of a few percent would not. With one of 100 tags drawn for each vehicle, which is the worst case for a cell's list:

| | without | with |
|---|--:|--:|
| The log, bytes a reading | 8.3 | 10.7 |
| A compressed frame | 5.9 | 8.1 |
| Compressing it, ns a reading | 7 | 17; 59 with a map in place of a small table |
| The panes of 5,000 queries that all have one tag, at 2 M readings a second, ms | 380, for a class | 360; 710 before tags outside the set's range were passed over |
| The same with 100 different tags | | 2,440 |

The last is the weak spot: each tag's queries read all the readings of their cells. Sorting a cell by tag once would mend it, if thousands of large areas ever ask for different tags.

The simulation's readings have tags in three seconds of four, and half of its filtered queries ask for some. Three planted bugs about tags are among those that it must find.

That also gave tags to the test of an emptied station on uplinks of 2 Mbit/s, whose links are nearly full. It then missed its 150 s in four seeds of four, and met them without tags.
Batches between stations are not compressed, so a tagged reading takes 26 bytes there for 18. That test and the narrow link's have their former readings again, and the manual states the cost.
A short list of tags in each batch would win most of it back.
