# An empty cluster's backup overwrote the one that was needed

Fixed.

**How it showed.** An independent test of the operator's tools followed the runbook after the coordinators' data was lost. The hourly backup ran before the restore, which then restored nothing.

**Cause.** The timer uses one name a day, and `backup` replaced any file.

**Fix.** Another cluster's backup is first copied to a name with its time, and the command says so. The runbook names that file.

**Cost.** Nothing removes such a copy.

**Rejected.** Refusing, which would leave the new cluster without backups until somebody had removed a month of files.

**Test.** `TestABackupOfAnotherClusterIsSetAsideAndRestoredWithThisOnesGraces`.
