# A fleet erased another with the same ids, and could not be added to it

Fixed. Lost data.

**How it showed.** An independent test of an office's work imported buses 1 to 10, and then taxis 1 to 100 from 3 km away. The buses' readings were gone. With `--add` such a fleet was refused, with advice to give the flag that erases.

**Cause.** Each bin was judged alone. The same vehicles and times passed for a correction wherever they were, and one position in 1,024 has the same hash by chance.

**Fix.** The files are compared with each earlier import as a whole, first. If no more positions agree than chance explains, they are refused without `--covers` or `--add`, and with `--add` none of their readings is taken for a repeat.

**Cost.** A correction of every position needs `--covers`.

**Rejected.** Longer fingerprints, which the stored ones do not have.

**Test.** `TestAFleetWithTheSameIdsReplacesNothingAndCanBeAdded` in internal/importer.
