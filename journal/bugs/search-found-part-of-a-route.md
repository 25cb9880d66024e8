# Searching for a route in a large network found only its longer stretches

Fixed. Wrong answer.

**How it showed.** With 150 routes of 40 stretches, `bus 1` gave "Select all 23".

**Cause.** The gateway matches words anywhere in a name or an id, and cut the list to the 3,000 largest. The page picked the names that begin with the search from those alone.

**Fix.** With `order=size`, the gateway puts those names first, before it cuts. If even they may not all fit, the page says "or more".

**Cost.** `order=size` with a `search` has another order.

**Test.** `TestQueriesAndTheirNewestAnswersAreFoundByBoxAndName` in internal/gateway/httpapi, and `TestAPrefixBeginsANameWordByWord` in internal/model/search.
