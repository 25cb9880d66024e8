# A move cut history short, in silence

Fixed. Lost data.

**Found by** an independent test of the operator's tools, in three ways.

**How it showed.** The restore succeeded, and the old cluster's last bins stayed `incomplete` for good: if it ran for just `late_s` and one bin after the senders, as the manual said; if its store was away at the end; or if the new cluster had a longer grace.

**Cause.** A takeover took the folder's last file for the old cluster's end, and shut that cluster out. Nothing said how far the files should go, and the overlap of a whole grace was let pass.

**Fix.** A backup states how far the bins must reach: what is due or, once the senders have stopped, all that their last bin needs. The command says until when to let the cluster run.
A restore refuses a folder that ends sooner, or that the new cluster's first grace would cut, while the old cluster can still finish. `--moved` gives up the rest, as after a disaster.

The first version also refused a young cluster that had only imported bins, which a long test showed. Nothing is demanded before some query has had a bin.

**Cost.** Such a restore needs `--moved`, or another start of both clusters. Backups of 0.10.0 state nothing. [Two more ways](a-move-passed-over-bins-that-waited.md) were found later.

**Tests.** `TestAHistoryThatWouldBeCutShortIsRefusedUntilTheOperatorGivesUpTheRest`, `TestABackupSaysHowFarHistoryMustBeWrittenForAMove`.
