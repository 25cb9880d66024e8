# A network that had missed an import took a later one for the whole

Fixed. A wrong answer.

**Found by** an independent test of history and imports.

**How it showed.** A large fleet's day was imported into the archive, the queries were made, and a small fleet was added. All segments' hours were then `final` and fully observed, from 909 of 19,190 readings.

**Cause.** Only plain queries were compared with the archive's imports.

**Fix.** A network's bins are compared too. One that lacks an import is `incomplete`, and the command says which to repeat. It is not filled from the archive, as an area's is, since a network's files are made from its own parts.

The command also says how many readings were on no road of the map. It had left them out in silence, so that a road which was added later got no history, and nobody was told.

**Tests.** `TestANetworkThatMissedAnImportDoesNotTakeALaterOneForTheWhole` and `TestAnImportSaysHowManyReadingsAreOnNoRoad` in internal/importer.
