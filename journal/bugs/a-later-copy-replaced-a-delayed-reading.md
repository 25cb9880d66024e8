# A later copy replaced a delayed reading

Fixed. Wrong answer.

**How it showed.** An independent check sent copies with another class after the readings had been acknowledged in a later grace. Around a hand-over whose old epoch was stalled, the copies stood. Nothing was lost or counted twice.

**Cause.** Of two copies, the one with the earlier second of arrival stands, and a writer logs in its oldest open second. The new epoch took arrivals by the clock, while the old one still had earlier seconds open.
A switch did the same, if the backup had not yet taken the seal of a second that the writer had closed.

**Fix.** A writer takes delayed readings only once the epochs before its own have sealed their last seconds, and never in a second before one that has some in its log. Neither needs a clock.

A fenced epoch may never report its last seal. At first the clocks divided the time there, at the old mark. That was wrong too: a pair that ran on beyond a cut, 20 s behind, acknowledged a copy 3 s after the next epoch had acknowledged the original, and the copy stood.

| option | why, or why not |
|---|---|
| Let the later epoch's copy stand | It is wrong when the copies are sent in the other order. |
| The old pair asks its spare or a coordinator before each acknowledgement | It costs messages in every round, and ends `autonomy_s` for delayed readings. |
| The next epoch takes no delayed readings until the close | It stops the later graces for as long as two members are away. |
| **It takes none that the fenced epoch could take** | Chosen. Two sides of a cut cannot order their acknowledgements without clocks, so one must refuse. |

So the readings of seconds before the new epoch are `unknown` until the close. Those of the seconds in doubt were so already, and the frames of the others could not have been made until then. No clock has a say now.

**Tests.** `TestACopyThatIsSentAfterTheAckNeverReplacesADelayedReading` and `TestAWriterThatRunsOnBeyondACutNeverReplacesADelayedReading` in internal/station.
