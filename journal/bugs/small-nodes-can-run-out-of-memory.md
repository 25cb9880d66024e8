# Small nodes can run out of memory

**Open.**

**Found by** an independent review of the documented limits.

**How it showed.** Hostile tokens can exhaust a station with under 1 GB. A node that is restarted with a far lower limit may not fit, and a coordinator heeds no limit. These were not run again.

**Cause.** A station gives connections at least 512 MiB, and bodies 128 MiB, whatever it has. Mergers and gateways hold every query's area, which was admitted under the old limit.

**Options.** None was built. A station's allowances could shrink with its memory, which would turn away honest fleets that fit today, since they use far less than a connection's worst case. Counting what each connection holds would not.

**Test.** `TestASmallNodeTakesNoMoreConnectionsThanItsMemoryHolds` shows the allowance for connections. The other causes have none.
