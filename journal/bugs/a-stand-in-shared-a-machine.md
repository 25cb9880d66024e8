# A stand-in was seated on the machine of another member, and one lost disk lost readings

Fixed. Lost data, and wrong answers. The fix below has since given way to [the option that it rejected](on-two-machines-one-lost-disk-loses-readings.md), and part of [the cost](no-stand-in-while-a-third-machine-is-down.md) is an open bug.

**Found by** an independent test of the core, with nine stations on three machines.

**How it showed.** One machine was down for 12 s, and then a second lost its disk. Most groups had seconds that stayed `incomplete`, though the third machine had every reading.
If the third had frozen for a moment, and the second came back with an old disk, final answers lacked saved readings.

**Cause.** A shared machine was only a penalty, so guests and substitutes were taken from the two machines that ran. A close needs a disk of each possible pair, and one pair was on the lost disk. A switch could also make that the real pair.

**Fix.** In a cluster whose stations are on three machines or more, whether those run or not, no station joins a group that has a member on its machine. That holds for guests, substitutes, earlier guests that stay, and seats that go home.
The group runs with two members instead, as in a city of three stations. A machine that returns is awaited until those epochs have ended.
Where members do share a machine, as in a cluster of two, each epoch begins with a pair on both, and is handed over if a switch has put the pair on one.

**Rejected.** To keep the stand-in and forbid that one pair. It changes the pair protocol and the rule for a close, and gains only a spare for the death of one process.

**Cost.** While one of three machines is down, groups have no spare, so the death of another member needs a close. While two are down and a coordinator elsewhere leads, nothing is saved until one returns or its stations are drained: before, readings were called saved on one disk.
The stations of a lost machine keep their seats until a new machine runs, or all of them are drained.

**Test.** `TestOneLostDiskLosesNothingWhileAnotherOfThreeMachinesIsDown`, `TestOneMachineOfThreeSavesNothingUntilTheOthersAreDrained`, `TestOnTwoMachinesEachPairHasBothAlsoAfterOneHasFrozen` and `TestSeatsStayApartWhileStationsComeAndGo` in internal/coordinator/epochs.
