# Windows over an outage wait for a shard's move

**Open.** It costs only time.

**How it showed.** At bf8a8d2a, `TestLateReadingsCountOnceWhileShardsMove` fails with `-seeds 1 -seed 292`. That was the only such seed among the first few hundred, and CI runs 30.
Four shards were to move, and all stations and coordinators were then killed twice. The grace was 3 s. Twenty seconds after all had healed, one query was still late.

Its windows reached into the outage, and were `incomplete` for just those four shards. Three were complete again once their moves had settled, 12 s after the healing. The fourth had to wait for another move of its group, and had not settled after 20 s.

**The probable cause,** from that log and not from a fix: while a move is not settled, a merger does not take the outage's seconds as empty for the shard. No count was wrong.
The seconds before an epoch of the old home that still lists the shard cannot be the new home's, so a merger could settle those at once.
