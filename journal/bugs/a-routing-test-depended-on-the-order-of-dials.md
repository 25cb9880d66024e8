# A test of routing depended on the order of two dials

Fixed. Faulty test.

**How it showed.** Once, on busy cores, most of a large first submission never reached the writer.

**Cause.** The sender dials a shard's writer and its backup together, and uses the backup until the writer answers, as it should. The mock backup saved the readings.
With the writer's dial held for 900 ms the test fails. With 30 or 200 ms it passes, since a backlog begins with small batches.

**Fix.** That shard has no backup in the test. It now passes with the dial held, and still fails if the waiting readings are not routed.

**Cost.** None.

**Test.** `TestAFirstSubmissionThatIsLargeIsRoutedWhileItWaits` in client.
