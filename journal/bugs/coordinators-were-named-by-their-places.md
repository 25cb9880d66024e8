# Coordinators were named by their places in a list

**Found by** an independent test of the operator's tools.

**How it showed.** After the first of five was removed and the flags were updated, each machine ran its neighbour's coordinator on an empty folder. Nothing was saved, and the message advised empty folders for the other nodes too.

**Cause.** `gridline machine` made the names from the list at each start, and the list could have no hole.

**Fix.** A machine keeps the names with which it has served, and an entry may state its name. A list that is ambiguous, or would start a coordinator beside another's folder, is refused before anything is written.
Names are kept only after serving, or a typing mistake at the first start would stick. A placeholder for a removed host was not chosen, since nobody would learn of it in time. The remedies now say to keep the old folders.

**Cost.** One more file in the folder. A new machine must be given the names once a host has left the list.

**Test.** `TestCoordinatorsKeepTheirNamesWhenAHostLeavesTheList` and `TestNoCoordinatorStartsBesideTheFolderOfAnother` in internal/cluster.
