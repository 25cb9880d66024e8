# A crawl hid behind a free lane

Fixed.

**Found by** an independent test of an office's work.

**How it showed.** Eighteen vehicles crawled at 1.8 km/h and two passed at 32. The street ranked as better than one where all did 20, and a rule for under 40% of the limit did not fire. Gridlock with noisy receivers was the same.

**Cause.** Streets are weighed by distance, and only a speed of exactly 0 counted as standing.

**Fix.** Mergers give gateways the mean by time, which is the weight over the count. The ranking goes by it, and a rule can name it, with `by_time`.
`gridline alert add` takes it for slow traffic unless another figure is named, and so does the page for a query by distance. A rule on a percentile still means that percentile.

**Cost.** Rules that exist keep their figure, and must be replaced to gain. The mean by time counts the wait at a light, so a threshold near the share of green can fire in ordinary traffic.

**Built and undone.** A rule for slow traffic was also breached if that mean and the percentiles proved that most of the readings that move were below its speed, and that it would be breached by time.
That passed the test, but fired with a band that was not beyond the threshold, which the manual promises never to happen short of a standstill.

**What was promised.** The manual ranked by "the mean speed over the limit", with a mean by distance "multiplied by the share of readings that move", which "never overstates a jam".
That product was an upper bound on the mean by time: by Cauchy and Schwarz, Σv/n ≤ (Σv²/Σv)·(moving/n), with equality if all that move have one speed. The figure is now the quantity itself.
So it still overstates no jam, no longer understates one, is never higher than before, and is the same under either weight. A program that worked it out from `mean_mps` and `standing` gets a higher number than `share_of_limit`.

**Options.** A breach whenever the mean by time is under the rule's speed would be false for a rule on p85. Markov's bound alone misses 17 of 20; with the median by distance it finds 16 of 20. The exact median by time would fire on every street that waits half of its time at a light, which weighing by distance is chosen to avoid.
At first standing readings counted as slow. An independent test showed that a light with 35 s of red in a minute then fired for good, with its median at the limit.

**Test.** `TestACrawlBesideAFreeLaneRanksByItsMeanOverTime`, `TestACrawlBesideAFreeLaneRaisesAnAlert`, `TestARuleOnAFigureByDistanceGoesByThatFigure`, `TestWaitingAtALightIsNoCrawl` and `TestThePageOffersTheMeanByTimeForSlowTrafficOnAPlaceThatIsWeighedByDistance`.
