# A dead source ended an alert for speeding

Fixed. The first empty windows [still have no doubt](a-dead-source-looks-like-an-empty-road.md).

**Found by** an independent check of clients' records, as a case for a known limit.

**How it showed.** The only source died while its traffic sped. Three windows of 1 s were `empty`, `final` and in no doubt, and the first resolved the alert.

**Cause.** A lease takes about 4 s to lapse, and 13 s across a change of leader. A rule took one final empty window for a road without traffic.

**Fix.** In a city with sources, empty windows end an alert only once they span 15 s, as they must already span the rest of `late_s`. A dead source is named by then, and its windows are missing data.

| to put those windows in doubt | why not |
|---|---|
| A lease of under a second | Any hiccup of a source would mark every answer in the city. |
| The leader tells every writer, before each seal, who is alive | A change of leader would [call all sources silent](a-change-of-leader-called-sources-silent.md) again. |
| Stations pass renewals to the mergers, which mark only empty answers | It would work for live answers, at a new message and a second judge of silence. Not built. |

**Cost.** Such an alert on a window of under 15 s ends up to 14 s later when its road really empties.

**Test.** `TestEmptyWindowsEndNoAlertUntilADeadSourceWouldHaveBeenNoticed` in internal/gateway/alert/ruler.
