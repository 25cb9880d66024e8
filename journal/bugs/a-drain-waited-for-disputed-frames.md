# The drain of a station whose log had gone on beyond a cut waited until its frames expired

Fixed. Hang.

**How it showed.** In an independent review of [the limit on a former member's frames](stolen-former-member-is-believed.md), in a test. A group's log was replaced while its members were only cut off, and they went on for over a minute.
The new members never acknowledged the hand-off of such a station.

**Cause.** A member that refuses a frame as too late withholds its acknowledgement, in case it is itself wrong. These frames were honest, and would always be too late.

**Fix.** Frames of disputed seconds count for nothing, so a hand-off does not wait for them.

**Cost.** None.

**Test.** `TestADrainDoesNotWaitForTheFramesOfALogThatWentOnBeyondACut` in internal/station/framestore.
