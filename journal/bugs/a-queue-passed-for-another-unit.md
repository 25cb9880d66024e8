# A queue's true speeds passed for another unit

Lost data, in development after 0.9.0, whose import took the same files whole.

**Found by** an independent test of the connectors, with made-up town traffic that ends in half an hour's crawl at 1 to 3 m/s.

**How it showed.** With a reading each second and position errors of 3 to 20 m, or four decimals, an import left out the whole day of nearly every vehicle that crawled: 36,000 of 72,000 rows. It refused a file in which all did.
The bridge has the same check, so it would have skipped a jam.

**Cause.** Only steps faster than 4 m/s were judged. In a crawl those are just the ones that an error or a rounding has lengthened, so every vote said that the speeds were too low.
In stop-and-go traffic with a reading every 30 or 60 s, they are the ones with a dash between the readings.

**Fix.** The steps of a crawl, and those that repeat a position, count against that verdict. For a single vehicle, so do steps that are well short of what its speeds would cover.

| tried | |
|---|---|
| Every short step counts. | A fleet whose speeds were 3.6 times too low passed at one reading in 30 s. |
| Only those that move at both ends. | Stops and starts with three decimals still lost 98%. |
| Those, and repeated positions. | Fleets passed at 1.6 times too low and 30 s, and at 3.6 times and 120 s. |
| Those, if they last under 25 s. | A crawl with three decimals lost 99%. |
| **Those, if the speeds say that it is a crawl too.** | Chosen. Every fleet in [the trial](../speed-units.md#measured) that was called wrong still is. |

**What stays.** A vehicle's few readings can all fall between its dashes, and are then [those of a wrong unit](some-wrong-units-pass.md). In four hours of made-up stop-and-go traffic, that cost up to 2.6% of the readings by the bridge's rule, and 2% of the hours by the import's.
Both say so, and `--trust-speeds` takes them.

**Test.** `TestTheTrueSpeedsOfAQueueAreNotTooLow` in internal/model/track.
