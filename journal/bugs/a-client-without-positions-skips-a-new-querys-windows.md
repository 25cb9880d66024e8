# A client that cannot state its positions can skip a new query's first windows

**Open.**

**Found by** reading, while [a stream that went back](a-change-heard-of-late-took-a-stream-back.md) was mended. That fix causes it.

**How it shows.** A client follows over 65,536 queries, or its token's limits refuse its positions. A query is deleted and another is made under its id, while the client's gateway cannot reach the coordinators, and the client then moves to another gateway.
It then drops the new query's windows up to the last that it had of the old one, which are gaps unless the mergers were cut off too.

**Cause.** Such a client drops repeats itself, and an answer does not say whether a greater generation is a change or another query. It takes each for a change, since a stream must not go back.

**Mended in part.** At first this happened also without a move. But once a stream has had a new answer of a query, its gateway knows the position, and both clients now go by what it sends.
Tested by `TestAStreamWithoutPositionsKeepsTheOrderItselfOnceItHasCaughtUp`, and likewise in Python. The area's digest was rejected as a sign, since another query may have the same area.

**What would mend the rest.** A field with the first generation in a changed query's answers, in both formats and both clients.

**Test.** `TestAnotherQueryUnderAnIDHasItsFirstWindowsThoughTheGatewayWasNotToldThePosition`.
