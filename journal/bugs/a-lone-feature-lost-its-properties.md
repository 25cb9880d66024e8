# A file's only line lost its `width_m` and `mixed_with`

Fixed.

**How it showed.** An independent test of an office's work registered a file with one line, and got the width of `--width`. With two lines, each had its own.

**Cause.** The command sent a lone feature's geometry without its properties.

**Fix.** `query add` and `query ask` read them with the gateway's own code for collections.

**Test.** `TestAFilesOnlyLineKeepsItsOwnProperties`.
