# A stolen station can make two members that start without the coordinators give up their log

Open. Security.

**How it showed.** By reading, and then in the simulation. A station that starts from its saved view asks others what their views say of its groups. One outside the group names a commit index that the log never reached. If two members start so, the group gets a new log when the coordinators return, and the seconds whose frames were not yet on a disk are `incomplete` for good. No answer is wrong. By naming a later epoch, it can also keep a station from starting until the coordinators return.

**Cause.** The index comes from a row of the view, which nobody has signed, and one station may be the only one whose view shows that the members' disks are old copies.

**Fix.** None yet. Asking for a second word, or for that of the coordinators when they return, would give wrong answers with no thief at all if their store is an old copy too. What is left to try is to have the coordinators sign each row's index. A signature carries its certificate, so that would make rows ten times as large, unless the view listed the certificates once.

**Cost.** None so far.

**Test.** `TestAStolenStationCannotMakeAStartWithoutCoordinatorsEndInANewLog` in internal/lab/sim is expected to fail.
