# When a query's generation went back, the Go and Python clients dropped all its answers for ever

Fixed. Hang.

**How it showed.** `resume-coordinators` undid a change to a query, or a backup was restored into a new cluster. The gateways answered the query every second,
and a running `gridline watch` got no answer, no gap and no error.

**Cause.** The clients dropped every answer of a smaller generation, as the documents told them to. But generations are keys that the coordinators give out, and
go back with their store.

**Fix.** The clients take a smaller generation from the first window after all that they have read. They remember how far they got in the greatest, so none of
its windows is lost or repeated if it returns. A gateway that is told of a greater generation than it has first tries to catch up.

**Cost.** A subscriber that moves to a gateway which is behind and reaches no coordinator gets the replaced query's windows, mostly gaps, where it got nothing.
Clients that others wrote to the old rule need the new one.

**Test.** `TestWhichAnswersAreNewWhenAGenerationGoesBack` in client; `test_a_generation_that_goes_back_is_followed_from_the_next_window` in python/tests.
