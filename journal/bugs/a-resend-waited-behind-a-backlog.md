# After an overload, a sender's resends waited behind its backlog until it gave them up

Fixed. Hang.

**How it showed.** `bench --profile overload --node-cores 10 --peak-rate 12000000` left up to 7 million readings `unknown`. None was counted wrongly.
A trace showed that they were of the busiest stations, and of the peak's first ten seconds, when forwarding timed out. Meanwhile the stations had looked up 64 million others and called them `late`.

**Cause.** A sender has only two batches of old readings under way at a time, and the rest wait in a queue. A peak fills that with readings that were never sent.
A resend went to the end of it, and again each time that it was shed. So the readings whose fate was in doubt came after those that could not have been saved.

**Fix.** A resend keeps its submission's place in the queue. [Three runs](an-overload-outlasted-its-cause.md) then left 262,731, 233 and 7,714 `unknown`. Only the first had a backlog as large as before. A fourth, whose overload did not end in time, left 8 million.
Those that remain are within the [stated limit](../../docs/guarantees.md): a station that sheds live readings looks up no old ones, and this peak lasts for half of the horizon.
An independent review found two more cases. In Go a resend waited behind the rest of its own submission, and now goes first.
In Python it waited behind any backlog. Batches that were never sent now wait in a queue of their own, from which only four at a time join the resends.

**Cost.** Old readings that were never sent wait for earlier resends.

**Test.** `TestAResendDoesNotWaitBehindALaterBacklog` and `TestAResendDoesNotWaitBehindTheRestOfItsOwnSubmission` in client. `test_a_resend_does_not_wait_behind_a_backlog` in python/tests.
