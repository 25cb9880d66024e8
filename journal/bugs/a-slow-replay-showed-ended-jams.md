# Alertmanager showed ended jams for minutes while a backlog was replayed

Wrong answer, made far longer by [the shelf](a-full-queue-drops-alerts.md), which was never released.

**Found by** an independent test of that fix, with real processes and Alertmanager.

**How it showed.** A rule with a selector watched 300 queries, which had about 60 jams each while Alertmanager was down. It came back, and 70 s later the roads cleared.
It still showed jams for 104 s in one run and 180 s in another.

**Cause.** A resolution is left out if the same alert has fired again. After each batch that had only those, the gateway paused for a second, as if nothing waited.

**Fix.** It goes on at once, and the jams end within 2 s. A first patch did so if any of a batch was left out. That could use up, in an instant, the 20 tries of another resolution that waits for its windows, so now all must be.

**Test.** `TestABacklogGoesOnAtOnceAfterResolutionsThatAreAllLeftOut` in internal/gateway/alert.
