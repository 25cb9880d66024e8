# A second import wiped an earlier one with which it shared no bin of readings

Fixed. Lost data.

**How it showed.** Two days' mornings were imported, and then their evenings. The second morning became `empty`.

**Cause.** The importer fills pauses of under a day with empty bins, and those replaced real ones.

**Fix.** Without `--covers` it sends `keep_readings`. Its empty bins are then stored as older than any import, so they stand only where no other bin does.

**Cost.** A new optional field in the request, and the value 1 in the column `imported_ms`. Emptying a bin on purpose needs `--covers`.

**Test.** `TestAnEmptyBinThatIsAGuessReplacesNoReadings` in internal/gateway/httpapi; `TestAFileBecomesBinsAndEveryRowIsAccountedFor` in internal/importer.
