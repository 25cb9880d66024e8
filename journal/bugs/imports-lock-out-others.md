# One token's imports stopped all others' imports to a day

Fixed. Security.

**How it showed.** After 2,000 imports of one empty bin, another token's import to that day got 429.

**Cause.** The limit of a day's files counted everybody's.

**Fix.** A token may make 500 files of a day, which are told apart by their names, and 32 even if the day is full.

**Cost.** A day can have 32 files for each token beyond its 2,000.

**Test.** `TestOneTokenCannotUseUpADaysFilesOrStoreMoreThanItsQuota` and `TestATokenCannotImportToADayThatHasTooManyFiles` in internal/gateway/httpapi.
