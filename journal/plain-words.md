# Plain words and clear parts

**Problem.** A review found about 120 coined words, of which the tour defined 11. Some named several things. `merger.engine` had 47 fields and 82 methods and embedded its parent,
so no part of it could be changed alone.

## Options

| | |
|---|---|
| Define all the words in a glossary | Cheapest, but a reader must still learn 120 words. |
| Rename package by package | Every exported name touches other packages, so changes made side by side would conflict. |
| **Rename exported names and move packages in one mechanical commit, then rewrite each folder** | Chosen. The first step was about 2,800 edits by a type-aware tool, and the rest could be done independently. |

What remains ours is in the [glossary](../docs/glossary.md), with 25 entries.

## Old words and new

Earlier entries of this journal, and the commits before this one, use the old words and paths.

| old | new |
|---|---|
| hearer; parcel; lane; verdict; ticket | router; batch; send queue; ack; pending request |
| fellow; twin; roster; standing; mute; floor; farewell | peer; the other merger of a pair; membership; log status; recovering; recovery target; status at removal |
| notice; draft; head start; hush | seal intent; speculative frame; speculative build; commit delay |
| loan, gift, hand-over; giver; taker, borrower | slot transfer; source; destination |
| strain, debt; respite; allowance | admission control; backpressure; error budget |
| report; briefing; founding | heartbeat; view update; bootstrap |
| inventory; spares; bequest; heir | frame digests; repair; hand-off; successor |
| claim; account; owed; whole; instalment | pending second; coverage; missing; complete; incremental build |
| filler; stretch; crowd; recipe | backfill; range; shared scan; pushdown |
| tail, follow; recall; deaf; mark; courier | subscribe; replay; isolated; offset; notifier |
| door; lobby; pass; stock | authenticator; unauthenticated connections; principal; quota |
| `internal/proving`; plant; `gridline bench`, `gridline faults` | `internal/lab`; mutants; `gridline-lab bench`, `gridline-lab faults` |

## What went wrong

- **Renaming fields changed the formats.** Messages and the coordinators' rows are CBOR with fields by name. The stored samples caught it, and the rows' version went up with the others.
- **We expected the code to shrink.** Splitting a large type adds constructors and interfaces, and unpacking parallel assignments adds a line for each.
