# The rows of a network's imported bin outgrew a gateway's memory

Fixed. A crash.

**Found by** an independent test of the guards on maps, from an earlier test's lead.

**How it showed.** A token stored a note of 1 MB, and a part that named it 260 times. Making that bin took gateways of 512 MB to 716 MB.

**Cause.** A bin's rows were limited to 256 MB, whatever the gateway had.

**Fix.** They keep the memory of a turn at the store, or the request gets 413.

**Cost.** A gateway of 512 MB takes 3 million imported readings in one bin of a network. From 6 GB on the limit is as it was.

**Test.** `TestTheRowsOfAnImportedBinKeepTheLimitOnMemory` in internal/history.
