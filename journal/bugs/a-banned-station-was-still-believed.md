# A banned station that ran on was still believed

**Fixed.** A wrong answer, with a stolen station.

**How it showed.** The manual said that a ban ends a thief's harm. In a test of that, a banned former member that did not stop handed a forged frame to all three members, and they took it.

**Cause.** Only the coordinators refused a banned name. Stations left it out where they asked others for frames, but took what it sent unasked. The tests of bans had all powered the station off, or let it stop when it was told to.

**Fix.** Stations and mergers drop every message of a banned name, where they receive it. To them it is a cut, which the protocol bears.

**Test.** `TestABannedFormerMemberThatRunsOnCannotForgeAFrame` in internal/station, which fails without the fix.
