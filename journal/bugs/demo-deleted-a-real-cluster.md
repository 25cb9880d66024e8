# `gridline demo` deleted a real cluster that had been started in a killed demo's folder

Fixed. Lost data.

**How it showed.** A demo's terminal was closed, `gridline up` was run in the folder that it left, and the next demo emptied that folder while the cluster ran.

**Cause.** A demo clears any folder that has its marker, and `up` ignored the marker.

**Fix.** `up` and `machine` refuse such a folder, and say which file to remove in order to keep it.

**Cost.** A cluster that already lives in such a folder starts only once that file is removed.

**Test.** `TestNoRealClusterStartsInAFolderThatTheNextDemoWouldDelete` in cmd/gridline.
