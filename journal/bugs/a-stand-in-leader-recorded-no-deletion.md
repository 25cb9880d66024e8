# The HTTP tests' stand-in leader recorded no deletion

**Found by** CI. `TestAWatchSurvivesADeadGatewayAndASilentOne` failed in about one run of fifty on busy cores: a deleted query had no last gap.

**Cause.** The test kills the gateway just after the deletion. If the gap had not been sent by then, the next gateway makes it from the coordinators' record of the deletion, which the stand-in never wrote.

**Fix.** The stand-in writes that record, as the coordinators do. The test is unchanged.

The same harness sent a question's answer to a query drawn at random, so `TestAWindowIsIncompleteWhereOnlyAdoptedBinsHaveItsReadings`, which has two, waited in vain in 3 runs of 40. It now keeps the question that it has found.
