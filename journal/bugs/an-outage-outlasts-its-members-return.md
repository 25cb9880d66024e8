# A group can save nothing for 6 s after its members have returned

With one member left, the next epoch opens past the short ceiling. If the other two return just after that was committed, the group still waits for that first second.
Under Raft it took 2 s. The seconds are rightly called unobserved.
The port of the test took its limit from the epoch that it checked, and so had none. An [independent review](../checks-reviewed.md) gave it one, and put the old one back beside it.

Test: `TestSecondsAreObservedWithinTwoOfAPairsReturn` in internal/station.
