# One token's dense maps starved the city's own network, and cost it nothing

Fixed. Broken promise.

**Found by** an independent test of the guards of 0.10.0.

**How it showed.** With 16 maps of 1,400 parallel streets over 50,000 readings a second, the root's street had 0 of 40 answers on time. The dense queries showed 0.02 cores together, and took a whole one.

**Cause.** One job matched a block for all networks, and its time was charged to no query.

**Fix.** Each region's matching is timed. A query whose region takes over twice the usual 400 ns a reading has its blocks read in a lane of its own and matched in separate jobs. The excess is its work, so the budget can suspend it. The first try charged each job's time when it ended. The root's street then had 40 of 40 answers, but the dense queries still showed 0.01 cores: their jobs were so few and long that the median of three samples left them out. So the excess for each second of readings is charged. Charging all the time was the other option, but a country's ordinary map might then have passed the most work that one query may have. Charging alone would have left the others waiting until the budget had acted, and again at each retry.

**Cost.** While some query is costly, its shards' blocks are made twice. A new dense query shares the others' jobs until its first one has been timed.

**Tests.** `TestADenseMapIsChargedAndNoOtherWaitsForItsBlocks`, `TestAQueryWhoseMatchingIsCostlyStillCountsEachReadingOnce`.
