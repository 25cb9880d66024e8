# A shorter list of coordinators was refused while none led

**Found by** an independent test of the operator's tools.

**How it showed.** After five had become three, the manual's remedy with `new-coordinators` did nothing. The file vanished as if it had been taken, and none led.

**Cause.** The list was compared with the flags of the machine's start, and could only stay as long, or grow from three to five.

**Fix.** Any list of three to five is taken in which the machine keeps its coordinator. A refused one leaves a file with the reason.

**Test.** `TestNewCoordinatorsMayBeMoreOrFewer` in internal/cluster.
