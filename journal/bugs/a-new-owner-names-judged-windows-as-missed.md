# A new owner of the alerts names judged windows as missed

Open. Misleading output. No alert is lost, and 0.10.0 posts no such notice.

**Found by** an independent test of the fixes to alerts, from an earlier test's lead.

**How it shows.** A query was renamed, and 2 s later the gateway that sends alerts was stopped. Its rule got `GridlineMissed` for one or two windows in 5 tries of 6. With no change of owner, 128 renames gave no notice.

**Cause.** The owner saves how far it has judged only now and then. Its successor begins there, and the windows before the change are a gap to it, which it names.

**What a fix needs.** The owner could save its progress as soon as it has passed a change, and when it is stopped in order. That would only narrow the time, since a successor cannot know what was judged and never saved.

**Test.** `TestANewOwnerNamesNoWindowsThatWereJudgedBeforeAChangeOfTheirQuery` in internal/gateway/alert/ruler is expected to fail.
