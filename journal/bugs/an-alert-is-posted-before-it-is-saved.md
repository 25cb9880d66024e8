# An alert is posted before it is saved

**Open.**

**Found by** an independent check of webhooks against the saved readings, under random faults.

**How it shows.** A gateway that had been cut off fired a jam under a second id, and was killed a second later. That id was never resolved.

**Cause.** States are saved every 2 s, and posts do not wait for that. Other gateways come to the same id only if they had the same answers.

**Options.** A post could wait for its record while a coordinator leads. That was not tried: alerts must also flow without one, and a large rule's records are written at a limited rate.

**Test.** `TestAnAlertIsSavedBeforeItIsPosted` shows the cause.
