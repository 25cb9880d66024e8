# A change that names no revision can undo a later one

**Open.** Lost data.

**Found by** the author of [the fix for late requests](a-request-that-was-given-up-ran-later.md).

**How it showed.** A program's plain `DELETE` is held up before a gateway reads it. The program repeats it at another gateway, and makes the query again. The first request then deletes the new query. The same holds for a change that is undone within a second of its arrival.

**Cause.** Nothing in such a request tells it from a new one.

**Rejected.** Refusing every change without `revision`, which would break all programs that use HTTP directly.

**Test.** `TestADeletionWithoutARevisionThatArrivesLateLeavesANewerQueryAlone`, which is expected to fail.
