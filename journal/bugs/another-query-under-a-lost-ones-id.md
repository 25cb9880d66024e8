# Another query under a lost one's id had its first windows skipped, with no gap

Partly fixed. Hang.

**How it showed.** In an independent review's simulation the coordinators lost a term, and a query with it. Another query was acknowledged under that id, with a smaller generation, while the gateways were cut off from them.
In 25 of 60 seeds an open stream never gave its first one to five windows, nor a gap.

**Cause.** The clients took [any smaller generation](generation-goes-back.md) for an earlier form of the same query, and dropped the windows that they had read of the lost one. A gateway did the same for a subscriber that resumed.
The simulation's subscriber still had an older rule, so the simulation could not show it.

**Fix.** The clients drop those windows only for a generation that they have read before. A gateway starts a query from its first window if it was made after the subscriber's last event id, and the id of a stream of one query now says when that query was made.
The id of several queries stays before that time until the other query's first window has been read.
The Go client and the simulation share one copy of the rule.

What is left needs a gateway that still streams the lost query. A subscriber that moves to it after it has had the new one, or that begins there after the new one was made, gets the lost query's answers in place of the new one's for those windows.
It gets no gap for them. Only the first of them is missed in the second case.

Two ways to close that were weighed, and not built. Giving the new query a greater generation afterwards repeats its windows for those who have read them. A position for each generation in the clients repeats windows when a change is undone, unless they trust every gateway.

A third was built, and failed: each generation was the microsecond of its query's making, by the stations' time. With right clocks it then never went back.
But a generation no longer followed what the nodes had seen. In a simulation all clocks stepped back by 30 s between the lost term and the next, and every station and merger was heard.
The generation went back in 12 of 12 seeds, against none without the change. So it traded one rare cause for another. The simulation's test also no longer reached a smaller generation, so it ceased to test the clients' rule.

Left to try: generations that are above both the stations' time and all that the nodes in touch have seen. They would go back only if both were wrong at once. The simulation's test would then have to step the clocks back too.

**Cost.** Event ids of a stream of one query are about 17 bytes longer. Clients that others wrote need the new rule to gain by it, and lose nothing without it.
One that follows it, and resumes several queries by an event id alone, can get windows of a replaced generation from a gateway that is behind.

**Test.** `TestAnotherQueryUnderALostOnesIDHasEachOfItsWindows` in internal/lab/sim; `TestASubscriberThatResumesGetsEachWindowOfAnotherQueryUnderALostOnesID` and the two after it in internal/gateway; `TestWhichAnswersAreNewWhenAGenerationGoesBack` in internal/model/resume;
`test_another_query_under_a_lost_ones_id_has_all_its_windows` in python/tests. `TestAnotherQueryLosesNoWindowWhileItsSubscriberVisitsAGatewayThatHasTheLostOne` in internal/model/resume is expected to fail.
