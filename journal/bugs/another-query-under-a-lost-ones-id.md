# Another query under a lost one's id had its first windows skipped, with no gap

Fixed. Hang.

**How it showed.** In an independent review's simulation the coordinators lost a term, and a query with it. Another query was acknowledged under that id, with a smaller generation, while the gateways were cut off from them.
In 25 of 60 seeds an open stream never gave its first one to five windows, nor a gap.

**Cause.** The clients took [any smaller generation](generation-goes-back.md) for an earlier form of the same query, and dropped the windows that they had read of the lost one. A gateway did the same for a subscriber that resumed.
The simulation's subscriber still had an older rule, so the simulation could not show it.

**Fix.** The clients drop those windows only for a generation that they have read before. A gateway starts a query from its first window if it was made after the subscriber's last event id, and the id of a stream of one query now says when that query was made.
The id of several queries stays before that time until the other query's first window has been read.
The Go client and the simulation share one copy of the rule.

A subscriber that had had the new query could still move to a gateway that was cut off with the lost one. It got that one's windows in place of the new one's, and no gap, in 15 of 24 seeds.
Such a gateway now sees from the event id that the subscriber knew of a later query than any of its own. So it holds back a generation that does not continue the one that was read, until it has caught up with the leader,
and meanwhile gives the subscriber the id with which it came. A gateway whose view is ahead of the leader's store no longer counts as caught up.

What is left needs a gateway that still streams the lost query, and an event id that does not show it:

- The subscriber begins there after the new one was made. It then misses the new one's windows up to the first that it read.
- It resumes several queries by an event id alone, or gives no id.
- The clocks were set back in between, so that the new query is dated before that gateway's newest, or at most a second after it.

Two other ways were weighed, and not built. Giving the new query a greater generation afterwards repeats its windows for those who have read them. A position for each generation in the clients repeats windows when a change is undone, unless they trust every gateway.

A third was built, and failed: each generation was the microsecond of its query's making, by the stations' time. With right clocks it then never went back.
But a generation no longer followed what the nodes had seen. In a simulation all clocks stepped back by 30 s between the lost term and the next, and every station and merger was heard.
The generation went back in 12 of 12 seeds, against none without the change. So it traded one rare cause for another. The simulation's test also no longer reached a smaller generation, so it ceased to test the clients' rule.

Left to try: generations that are above both the stations' time and all that the nodes in touch have seen. They would go back only if both were wrong at once. The simulation's test would then have to step the clocks back too.
That was weighed, and not built. A generation is bounded by its term's revision, which is all that stations can prove, and a term skips over an hour's worth of microseconds. So nodes would have to report generations, and terms would need another way to keep them unique.

**Cost.** Event ids of a stream of one query are about 17 bytes longer. Clients that others wrote need the new rule to gain by it, and lose nothing without it.
One that follows it, and resumes several queries by an event id alone, can get windows of a replaced generation from a gateway that is behind.
While no coordinator leads, a query that was deleted and made again is silent for a subscriber that has read only the old one, if it moves to a gateway that has missed a still later query. The clients then try another.

**Test.** `TestAnotherQueryUnderALostOnesIDHasEachOfItsWindows` and the one after it in internal/lab/sim; `TestAGatewayStreamsNoLostQueryToASubscriberThatHasReadTheNextUnderItsID` in internal/gateway/httpapi; `TestASubscriberThatResumesGetsEachWindowOfAnotherQueryUnderALostOnesID` and the four after it in internal/gateway; `TestWhichAnswersAreNewWhenAGenerationGoesBack` in internal/model/resume;
`test_another_query_under_a_lost_ones_id_has_all_its_windows` in python/tests. `TestAnotherQueryLosesNoWindowWhileItsSubscriberVisitsAGatewayThatHasTheLostOne` and `TestAnotherQueryLosesNoWindowToASubscriberThatBeganWithTheLostOne` in internal/model/resume were expected to fail.

**Since.** In [0.8.0](../three-or-five.md) the store no longer goes back, and nothing is taken back from other nodes. Those tests went with the code. A new cluster numbers its queries from the time of its founding, so generations still rise.
