# An import took corrected tags, classes and headings for repeats

Fixed. A wrong answer.

**Found by** an independent test of the clients and connectors.

**How it showed.** Some of an hour's rows were imported again with the right tag. The command printed the new counts and exited with 0, but bins that the correction covered in part kept the old tag.

**Cause.** A fingerprint has only a reading's vehicle, time, position and speed.

**Fix.** Two bytes of *traits* are stored beside each fingerprint. A reading with other traits is a correction, as one with another speed is: it replaces a part that it covers, and is otherwise refused with advice.

The first version hashed only the class and the tag, so one tag in 256 passed for another in every row. An independent test of the fix found such a pair. The hash now includes the fingerprint, so each row has its own chance.

**Cost.** Ten bytes for each imported reading, where there were eight. Parts that 0.10.0 stored have no traits, so a partial correction of those still passes for repeats: use `--covers` there. A gateway of 0.10.0 refuses the new program's imports.

**Tests.** `TestACorrectedClassIsNeverTakenForARepeat` and `TestNoCorrectedTagPassesForTheOldOne` in internal/importer.
