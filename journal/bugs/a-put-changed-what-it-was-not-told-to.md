# A put of a map changed what it was not told to

Fixed in 0.11.0.

**Found by** an independent test of an office's work.

**How it showed.** Python's `put_network` turned London's traffic to the right, and an accuracy of 3 m into 8. `network put city --accuracy 5` brought back the cluster's first streets, and undid a corrected limit.

**Cause.** Only the command kept a network's settings, and no client kept its streets.

**Fix.** The gateway keeps the accuracy and the side that a body leaves out, and a new network's side follows the city's time zone. Without streets, the command and Python send the network's own.
A map that is downloaded, and the Go client, always state the side. A file for `apply` is the whole truth, as before.

**Cost.** A body without `left_hand` no longer means the right. So 0.10.0's `--no-left-hand`, which sends nothing, has no effect on a newer gateway. Its reply says which side it got.

**Tests.** `TestAPutKeepsTheSettingsThatItDoesNotGive` in internal/gateway/httpapi, `TestAPutWithoutStreetsKeepsTheNetworksOwn` in cmd/gridline, and `test_a_put_keeps_what_it_does_not_give` in python/tests.
