# Damage to a file brought back an import that had been replaced

Fixed. Wrong answer.

**How it showed.** A bin was imported twice and the newer file was damaged. The answer was `ok`, with the old readings.

**Cause.** A reader skipped the damaged file and took the next best copy, but imported copies differ.

**Fix.** No imported copy is taken within the span and the generations that a damaged file's name gives.

**Cost.** Those steps are `incomplete` until the file is removed. Removing it does bring the older import back, so the newer must be repeated.

**Test.** `TestDamageDoesNotBringBackAnImportThatWasReplaced` in internal/history.
