# A banned station that ran on was still believed

**Fixed.** A wrong answer, with a stolen station.

**How it showed.** The manual said that a ban ends a thief's harm. In a test of that, a banned former member that did not stop handed a forged frame to all three members, and they took it.

**Cause.** Only the coordinators refused a banned name. Stations left it out where they asked others for frames, but took what it sent unasked. The tests of bans had all powered the station off, or let it stop when it was told to.

**Fix.** Stations and mergers drop every message of a banned name, where they receive it. To them it is a cut, which the protocol bears.

**In a large city** that fix reached only the banned station's neighbours, since a ban is in its row, and [partial views](../../docs/glossary.md) have few rows. In a test, 75 of 89 stations went on listening to it, so it could still make up readings for their groups.
Among 20 real stations that each heard of one neighbour, a banned one that was cut off from the coordinator had 36 of 60 readings saved and counted. After the fix it had none, and all 40 once the ban was lifted.
Each update of a partial view now names all banned stations. Sending their rows to all would not do: after a ban is lifted, a new leader could not tell who had still to hear of that.

**Tests.** `TestABannedStationThatRunsOnIsNotListenedTo` in internal/station (it replaced one that forged a later frame, when those went), and `TestEveryPartialViewHasABanUntilItIsLifted` in internal/coordinator. Each fails without its fix.

`ban` also said that a station had had no seat in any group when its seats had only left the rows, after the retention. It now says how far back it knows.
