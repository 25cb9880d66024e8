# A map that is larger than a merger's memory kills it

Open. A crash. It takes the root token, or one whose limit on bodies was raised, and gateways with far more memory than the mergers.

**Found by** an independent test of the guards on maps, from a lead of their author's.

**How it shows.** With gateways of 8 GB, the root put 150 streets that had 400,000 ids of ways each, and a query was made on them. Mergers of 512 MB grew to 1,044 MB, and one died.

**Cause.** A merger is charged for a map's index, but reads the whole map to make it. It also decodes each map of which it keeps a copy, with or without a query.

**What a fix needs.** The coordinators know `MapBytes` and each merger's room, and could refuse the put. A merger that is restarted with less memory also needs a check of its own, before it reads or copies a map.

**Test.** `TestAMapThatNoMergerCouldReadIsRefused` in internal/coordinator is expected to fail.
