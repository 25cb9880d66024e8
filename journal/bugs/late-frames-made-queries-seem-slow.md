# Frames that trickled in multiplied a large query's cost

Fixed. Late answers.

**How it showed.** Under an overload a merger's work grew several times over, just when its cores were short.

**Cause.** A second was built every 120 ms while its frames arrived, and each query was charged for every build.

**Fix.** While its missing frames are expected, a second is built only for the queries that have all of theirs ([more](../waiting.md#once-for-each-query)).

**Cost.** A large query's whole pane is made after its last frame.

**Test.** `TestAQueryTakesNoLongerWhenItsFramesTrickleIn` in internal/merger.
