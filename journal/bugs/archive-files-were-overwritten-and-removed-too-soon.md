# Files of the archive were overwritten, or removed before their successors were written

**Found by** a review of the design, and independent tests of imports and of the store.

**How it showed.** Two imports of 3,000 readings at two gateways both succeeded, and the hour had 4,957. An import that failed took the half hour before it away. A bin that was `ok` became `incomplete`
when the slow write of a merger that had given its frames up landed on its partner's.

**Cause.** A file's name was only its extent, so files with different readings had one name, and the last writer won. And to keep the days' files from overlapping, an import removed the old ones first.

**Fix.** The name also has a rank: lacking, recorded, or the version of an import, which is the sum of the dates of its hour's bins. Names alone put all files in one order. A reader takes each second from the best file,
and one function, `settle`, removes a file only after it has seen better ones for all its seconds. So the best is never removed, whatever lands late. A file that would overlap a published one is staged first,
under a name that other programs pass over. A reader that meets apparent damage checks that the file was not just written again in other bytes.

The hourly tidying settles what a crashed import has left. It also makes an imported hour again if a file is older than its bins, which mends the wrong counts that 0.8.0 has stored.

**Rejected.**
- Writes that only create: not every bucket or file system has them, and a lacking piece that came first would shut out the whole one.
- Reading the parts again after writing: the gateway may be dead when its write lands.
- Staging in `recent`: a question lists that once, long before the day's folder, and could find the file in neither.
- Preferring the longer of two files: what is left of a file that an import cuts must beat that file.

**Cost.** New forms of names, which 0.8.0 cannot read. Each imported hour is written once more after the upgrade. Replacing a file takes a copy and a removal more.

**Tests.** `TestACompleteAnswerIsRightAndStaysSoWhateverTheStoreDoes`, which is seeded; `TestAnImportThatStopsAnywhereLosesAndRepeatsNothing`, `TestAPieceThatLacksFramesYieldsToAWholeOneWheneverEitherLands`,
`TestAFileWithoutAVersionIsMadeAgainFromItsImports`, `TestAPieceThatIsWrittenAgainDuringAReadIsNotTakenForDamaged`.
