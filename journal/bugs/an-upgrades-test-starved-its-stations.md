# An upgrade's test failed once on overloaded cores

Not proved to be the product's.

**Who found it.** A developer, in `TestFoldersOfEveryReleaseOpenWhole/format-2/none`. The logs were not kept.

**How it showed.** No resend got a final status in 120 s.

**Likely cause.** The launcher raises the priority of coordinators, mergers and gateways, so those of several clusters can starve the stations.
With 18 runs on one core, all failed so, and eight stations that were sampled had each had at most 0.1 s of processor time in 110 s. With eight on one core, all 30 passed, after about 70 s.
A disk that stalls would look the same.

**A wrong guess.** That the stored addresses led to the twin that another subtest starts from the same folder. With the twin on those very ports, both passed.

**Fix.** None in the product, and the limit is unchanged. The test now prints the last statuses and each node's health.
