# When a query's generation went back, the Go and Python clients dropped all its answers for ever

Fixed. Hang.

**How it showed.** `resume-coordinators` undid a change to a query, or a backup was restored into a new cluster. The gateways answered the query every second,
and a running `gridline watch` got no answer, no gap and no error.

**Cause.** The clients dropped every answer of a smaller generation, as the documents told them to. But generations are keys that the coordinators give out, and
go back with their store.

**Fix.** The clients start afresh only at a generation that is greater than all before. At any other switch they go on after all the windows that they have read, unless it may be [another query](another-query-under-a-lost-ones-id.md).
A gateway [holds back a generation that may have been replaced](replaced-generation-came-back.md).

**Cost.** Clients that others wrote to the old rule need the new one.

**Test.** `TestWhichAnswersAreNewWhenAGenerationGoesBack` in internal/model/resume; `test_a_generation_that_goes_back_is_followed_from_the_next_window` in python/tests.
