# Windows over an outage wait for a shard's move

**How it showed.** At bf8a8d2a, `TestLateReadingsCountOnceWhileShardsMove` fails with `-seeds 1 -seed 292`. That was the only such seed among the first few hundred, and CI runs 30.
Four shards were to move, and all stations and coordinators were then killed twice. The grace was 3 s. Twenty seconds after all had healed, one query was still late.

Its windows reached into the outage, and were `incomplete` for just those four shards. Three were complete again once their moves had settled, 12 s after the healing. The fourth had to wait for another move of its group, and had not settled after 20 s.

**Cause.** A second is empty for a moving shard once both homes have denied it, and no later move can have given it to a third. A merger took the last to be known only when the move had settled.
But where the new home has no epoch for the second, the same view shows the epoch after it, and any later move begins after that.

**Fix.** A merger now takes that as proof too. A *frame* of the new home without the shard still proves nothing until the move has settled.
Our first guess was to bound the seconds by the old home's epochs, which says nothing of where a later move begins.

**Result.** With only this change at bf8a8d2a, that seed is well within 5 s of healing.

**Test.** `TestAnOutageDuringAMoveIsEmptyOnlyIfNoLaterMoveCanReachIt` in internal/merger/coverage. The seed has since shifted.
