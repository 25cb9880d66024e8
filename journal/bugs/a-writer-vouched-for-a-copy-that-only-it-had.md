# A writer told another group of a copy that only it had

Fixed. Lost data, and a wrong answer.

**How it showed.** In an independent test of the stations, a shard moved from group A to B, back, and to B again. Just before the third move, A's writer lost its backup and its spare. Of 2,810 late readings that were called `saved`, an `ok` answer counted 2,710.

**Cause.** A group answers another's question from its index of repeats, which also has what the writer has logged in its open seconds. The answer waited for the seals only up to the last second that the question named.
A group is asked once for each move away from it, so the question about the first move waited for nothing. It found a copy that the cut-off writer had just logged, and `saved` outweighs any other answer. The switch then dropped that copy.

The model of the rule missed this. It asked each former home once, and let it answer from sealed seconds alone. Once it asked as the code does, it found the loss, and a shorter way to it: a borrower's question names no second, so a loan and two moves are enough.

**Fix.** A copy in a second that some writer has open counts only for that writer, whose reply waits for its log. Any other judge waits for the seal, or for the index to be made again.
The first idea was to wait until the index covers the copy's second. But a deposed writer that has not heard of it can fill that coverage from its successor's arrivals, while its own copy is still in the index.

**Cost.** Such a question waits for one more seal.

**Test.** `TestAnotherGroupIsNotToldOfACopyThatOnlyTheWriterHas` in internal/station. `TestAnAnswerFromAnOpenSecondIsFoundAfterThreeMovesAndAfterALoan` in internal/lab/repeatmodel plants the old behaviour.
