# Gridlock looked like a road without traffic

Fixed. Wrong answer.

**How it showed.** Thirty vehicles stood on a street that had the query which `add-streets` makes. The page said "No traffic", `history` said `empty`, and the street dropped out of the dashboard's slowest.
With one vehicle moving among them, the street had that one's speed, and its jam alert resolved.

**Cause.** By distance, a standing vehicle weighs nothing.

**Fix.** Every pane counts its readings of speed 0 exactly, and answers give their share as `standing`. From 0.9 on it is a standstill. The builders had that count already, so it costs a byte or two in a pane,
and five in each window that a gateway keeps.

| option | why, or why not |
|---|---|
| Read the share from the sketch's weight at 0 | By distance there is none, and by time it is only within the bound. |
| Count speeds under walking pace, to allow for a receiver's noise | It needs a search in every run, and `empty` already means that all had speed 0. Such speeds do have weight, so a queue of them alone gives a low percentile. |
| Count standing readings before `min_speed_mps` | That filter is how users leave out parked vehicles, and an `empty` answer would give away a count below `min_count`. |
| **Speed 0, after all filters** | Chosen. A query with `min_speed_mps` has no `standing`, and its empty window ends no jam. |

**Tests.** `TestGridlockIsTheWorstJamEvenByDistance`, `TestRulesFireOnlyOnWhatIsCertain`. The exact checkers compare `standing` in every answer.
