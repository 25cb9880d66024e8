# A running stream gives a query's windows again when the coordinators lose its deletion

Open. Misleading output.

**How it showed.** In an independent review, in a unit test. A query was deleted, and came back because the coordinators had lost that commit. A stream
that had stayed open began it again from where the subscriber had started. The Go and Python clients and the page drop these repeats; a plain reader of the stream gets them.

**Cause.** A subscriber forgets a query once it has read all of it, so one that returns looks like one that the gateway has only now heard of.

**Fix.** None was tried. A subscriber could remember where it was in each deleted query, but that memory needs a bound. Or the gateway could end its streams when a
generation returns, which helps only those who resume with a position for each query.

**Cost.** None.

**Test.** `TestAStreamRepeatsNoWindowWhenADeletionIsUndone` in internal/gateway, which is expected to fail.
