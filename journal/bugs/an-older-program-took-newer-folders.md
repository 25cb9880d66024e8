# An older program started on folders that it could not read properly

Fixed. Crash.

**How it showed.** An independent review upgraded a cluster from 0.3.0, and went back, which the documents called safe to try. Once every node started. Another time three stations of seven stopped at an entry of an unknown kind, and the rest ran on. Both programs called themselves 0.3.0, though their nodes cannot talk to each other.

**Cause.** Logs and rows had gained entries and fields, among them those that say that a disk has lost entries and that seconds are void. The older program skips such fields, and so could give wrong answers. The folders' format and the program's version had stayed the same.

**Fix.** A node creates the file `format-3` in its folder before it writes anything else, and 0.3.0 refuses such a folder. The version is 0.4.0.

**Cost.** There is no way back from an upgrade, except to copies of the folders or a backup of the queries.

**Test.** `TestAFolderOfFormat2KeepsItsClusterAndIsClosedToOlderVersions` in internal/platform/process.
