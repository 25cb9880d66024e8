# Of two values for one flag or parameter, one was dropped

Fixed.

**How it showed.** An independent test with inputs like those of public bug reports ran `query rm -l team=roads -l stage=trial`, which deleted another team's query. `hours=8-9&hours=10-11` answered for one hour.

**Cause.** Kong keeps the last value, huma the first, and `encoding/json` the last of a key that comes twice.

**Fix.** Each is refused in one place: `program.RefuseRepeats` for flags and for the names in `NAME=VALUE` flags, `checkParameters` for URLs, and `unmarshal` for the API's bodies. The same flag or parameter with the same value again loses nothing, and passes. A backup with an id twice is refused, and so is a query in it that has an unknown field. `alert add` refuses `-p` beside `--mean`, which it ignored.

**Cost.** A flag can no longer be overridden by appending it. `--node-flags` takes the launcher's own flag out.

**Rejected.** Joining two selectors, which would have mended one flag alone. Exempting the nodes' commands, where a dropped `--history-store` is as bad.

**Test.** `TestAValueThatWouldBeDroppedIsRefused`, `TestAMistakeIsRefusedWithWhatWasProbablyMeant`, `TestABodyWithAKeyTwiceIsRefused`, `TestARestoreGoesOnPastWhatIsRefused`.
