# A gateway that returned left an old jam firing at Alertmanager

Wrong answer, caused by [the shelf](a-full-queue-drops-alerts.md). It was never released.

**Found by** an independent test of that fix, with real processes and Alertmanager.

**How it showed.** Alertmanager was down for 40 jams, in one of which a gateway was restarted. The other gateway was away while Alertmanager came back. When it returned, Alertmanager showed a jam on a free road. Only its own timeout of five minutes would end that.

**Cause.** A gateway that starts withdraws the news that it queued while another was in touch. A page kept the times of an alert and of its resolution, and the other's restart fell between them. So only the alert was posted.

**Fix.** A page keeps the resolution's time for both.

**Test.** `TestAShelvedEpisodeIsWithdrawnWholeOrNotAtAll` in internal/gateway/alert.
