# A breach in an outage of the gateways and mergers was never judged

Fixed for queries that are on no network. Lost data.

**Found by** the developers, and shown by an independent record of clients' requests.

**How it showed.** Gateways and mergers were down for 110 s, and a breach of 20 s was saved meanwhile. The webhook got only `GridlineMissed`, though a question still got those windows.

**Cause.** Answers are only in memory, and a merger that starts goes back about a minute.

**Fix.** The owner of the alerts asks a one-off question for each window that is no longer kept, 16 at a time, and judges the answers in order. What it does not get within a minute is named as before.

**Rejected.** Having mergers go further back at their start. That would slow every recovery and every stream, for the few queries that have rules.

**Cost.** After such an outage a rule's new alerts wait for up to a minute. A rule on very many queries gets only some windows in that time. A network's windows are only named, since a one-off question has no table.

**Test.** internal/gateway/alert/ruler/again_test.go.
