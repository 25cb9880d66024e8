# A writer that heard nothing kept its place

Found by porting the Raft station's tests to the pair. A writer that can send but not receive goes on probing its backup, which therefore never takes over.
The group saves nothing until the coordinator fences the epoch. Raft changed its leader within 1.2 s.

Fixed. A writer that has asked the spare in vain, and has heard nobody for 0.8 s, yields as one with a stalled disk does.

Test: `TestTheBackupTakesOverFromAWriterThatHearsNothing`.
