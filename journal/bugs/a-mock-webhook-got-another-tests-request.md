# A mock webhook got another test's request

Fixed. Faulty test.

**How it showed.** Once in CI, the mock of Slack reported a message with no text, as the first that it got.

**Cause.** Inferred, and not reproduced: 400 runs of the test alone passed. The ruler never posts an empty list, and every line of a message has text, so the request was not the ruler's.
The mock reports any request, and one that is not Slack's JSON has no text. Many tests close a server while its clients go on retrying, and the kernel gives that port to the next listener on 127.0.0.1, in any process.

**Fix.** Every test's HTTP server listens on a random loopback address of its own (`internal/lab/mockserver`), so an old client cannot reach a new server. The test's checks are as they were.

**Cost.** None.

**Test.** `TestThreeGatewaysPostEachMessageToSlackOnce` in internal/gateway/httpapi.
