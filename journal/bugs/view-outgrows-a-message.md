# The coordinators accepted more queries than a view could carry

Fixed. Hang.

**How it showed.** By reading: they accepted 2 GB of queries, and rules without a bound on their bytes. A whole view is one message of at most 1 GB, so beyond
that a gateway that restarted could never get its view.

**Cause.** The two limits were set apart from each other.

**Fix.** Both come from one constant. Queries may take five eighths of a message, and records one eighth.

**Cost.** At most about 600 MB of queries, where it was 1,900. A cluster that already holds over 1 GB must delete some before it restarts its gateways.

**Test.** `TestNoMoreIsAcceptedThanFitsInTheMessageWithAWholeView` in internal/coordinator/catalog.
