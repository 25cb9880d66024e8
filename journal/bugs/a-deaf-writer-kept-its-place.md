# A writer that heard nothing kept its place

Found by porting the Raft station's tests to the pair. A writer that can send but not receive goes on probing its backup, which therefore never takes over.
The group saves nothing until the coordinator fences the epoch. Raft changed its leader within 1.2 s.

Test: `TestTheBackupTakesOverFromAWriterThatHearsNothing`.
