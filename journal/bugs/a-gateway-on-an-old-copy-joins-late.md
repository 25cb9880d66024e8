# A gateway that started from an old copy answers newer queries only about 12 s after a leader is back

Open. Late answers.

**How it showed.** In the check of the promises, and then by an aimed fault, in 0.3.0 too. At that gateway, 90 answers of queries that were newer than the copy came up to 4.7 s late, while its `/healthz` said 200. One never came, since its query was deleted meanwhile. None was wrong.

**Cause.** A process that ran without coordinators leaves its name to a later holder until that has been silent for long enough. It gets the leader's view only once it has the name.

**Fix.** Not tried. The wait must stay, since it keeps an old copy from taking the name of a live process. Left to try: send a gateway the view while it waits, or have it say 503 meanwhile so that clients go to another.

**Cost.** None.

**Test.** `TestAGatewayOnAnOldCopyLeavesItsSavedViewSoonAfterALeaderIsBack` in internal/platform/node is expected to fail.
