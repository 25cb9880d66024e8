# A source that could read only a part of its input kept its lease

Fixed. Wrong answer, in 0.9.0.

**Found by** a reading of the connectors.

**How it showed.** If one of two producers renamed a field, half of a topic was `bad` and no answer was marked. The reverse happened too: one GTFS vehicle that had just gone wrong could mark a healthy feed for two minutes.

**Cause.** The lease counted bad inputs in a row, which says nothing of their share.

**Fix.** It lapses at a tenth. A bridge counts the vehicles of the last two minutes, each once and by its newest report, and a lone stray never counts unless it is all that there is.
A bad Kafka message names no vehicle, so a source counts the readings of about 5 s, and at least the last 100.

**Rejected.** The last 100 alone, since a busy topic's producers take turns in batches. The last 5 s alone, since a quiet topic never has ten bad ones in them.

**Cost.** A quiet topic that was wholly bad stays marked for up to 230 good readings.

**Test.** `TestASourceDoesNotRenewATopicOfWhichATenthIsBad`, `TestABridgeIsNotAtWorkWhileItSkipsOverATenthOfItsVehicles` and `TestStraysDoNotKeepABridgeFromWorkBetweenTheReportsOfTheOthers`.
