# Eight short selectors killed a gateway

Fixed. Crash, by a token that may only read.

**How it showed.** An independent test of limits and stress sent `a=~\pL{990}` 83 times in each of eight URLs. A gateway of 3 GB died.

**Cause.** Alertmanager's parser compiles each regular expression, before we could check that it is a list of values.

**Fix.** The parser gets one condition at a time, with a plain operator. Nothing is compiled.

**Cost.** None.

**Rejected.** Counting the conditions first, or refusing braces outside quotes: one quoted expression can take 128 MB.

**Test.** `TestRefusingASelectorTakesLittleMemory` in internal/model/labels.
