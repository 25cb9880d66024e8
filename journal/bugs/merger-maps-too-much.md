# A merger mapped 16 GB at its start, and died under a limit on its address space

Fixed. Crash.

**How it showed.** An independent review limits each node to 8 GB of address space. On a large machine, a merger with nothing to do had mapped 17 GB, and its next mapping killed it.

**Cause.** To get huge pages, it mapped half of its memory limit, up to 16 GB.

**Fix.** A node maps at most 3 GB for that.

**Cost.** A larger heap has small pages for the rest, which takes more CPU. That was not measured.

**Test.** `TestHugePagesTakeLittleAddressSpace` in internal/platform/process.
