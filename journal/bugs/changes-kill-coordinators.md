# Renaming a large query killed the coordinators, and they could not start again

Fixed. Crash.

**How it showed.** One token kept renaming two areas of 850 kB, with requests of 20 bytes. After about 450 changes two coordinators ran out of memory, and did so again at each start.

**Cause.** Each change stores the whole row, but only its request was charged. etcd keeps its last entries in memory by number, whatever their size, and a start read up to 1,000 of them, more than once.

**Fix.** A large transaction is followed by one tiny one for each 64 kB, so etcd's numbers bound bytes too, whoever writes. A change is charged as the whole query, and the leader takes 4 MB a second of large rows from all tokens together. For a log that an earlier version left, a member that has over 96 MB of files reads only from the last entry that its database has applied, and starts as from a snapshot there.

**Cost.** A commit of 64 kB or more waits for one more sync or so. Beyond the rate, queries and rules above 4 kB get 429.

**Test.** `TestALargeWriteTakesItsShareOfTheEntriesThatEtcdKeeps` and `TestAMemberStartsWithoutReadingAllOfAVeryLargeLog` in internal/coordinator/etcd, `TestTheLargeRowsOfAllTokensAreLimitedTogetherAndSmallOnesPass` in internal/coordinator, and `TestAChangeCountsAsIfTheWholeQueryHadBeenSent` in internal/gateway/httpapi.
