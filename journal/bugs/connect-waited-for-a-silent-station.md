# `Sender.Connect` waited for as long as one station was silent

Fixed. A hang.

**Found by** an independent test of the clients and connectors.

**How it showed.** With one of six stations paused, `gridline load` printed nothing for a minute, and ignored Ctrl-C. A sender also calls `Connect` before it asks for the writers, so it would never have begun to route.

**Cause.** `Connect` waited until no dial was under way, but each of its looks dialled the silent station again. The load tool called it without its context.

**Fix.** Once one station is connected, it waits for the others for a second at most. The load tool passes its context.

**Test.** `TestConnectDoesNotWaitForASilentStation` in client.
