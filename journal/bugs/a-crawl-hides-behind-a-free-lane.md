# A crawl hides behind a free lane

**Open.**

**Found by** an independent test of an office's work.

**How it showed.** Eighteen vehicles crawled at 1.8 km/h and two passed at 32. The street ranked as better than one where all did 20, and a rule for under 40% of the limit did not fire. Gridlock with noisy receivers is the same.

**Cause.** Streets are weighed by distance, and only a speed of exactly 0 counts as standing.

**Options.** The mean by time is exactly known, as the weight over the count, and would rank such a street rightly. That changes the documented formula of `share_of_limit`. A rule on a percentile would still need a query that is weighed by time, as `--weight time` gives.

**Test.** `TestACrawlBesideAFreeLaneRaisesAnAlert`.
