# A mask spares bins that were backfilled from an adopted archive

**Found by** an independent test of the store.

**It showed** after a move. Masked seconds of the old cluster were `incomplete` in the archive, but a backfilled query had all their readings.

**The cause.** A backfill marks its bins from before the cluster as imported, so that an import can replace them. Masks spare imported bins.

**The fix.** Masks apply to bins with the backfill's mark too. That includes those made from imported readings, which a mask hides in the archive as well.

**Test:** `TestAMaskHidesABackfilledBinButNotAnImportedOne`.
