# In a large and regular city, two members could share a machine from the start

Found by an independent test of clients' records, with 108 stations in a grid on four machines. One machine's lost disk took 1,100 saved readings.

**Cause.** Beyond 96 stations, a seat is chosen among every second or third one. Stations are also dealt out to machines in turn, so the whole sample could be on the members' own machines.

**Fix.** If the best of a sample shares a machine, and another machine has a station, the next samples are compared too.

Test: `TestMembersAreOnDifferentMachinesHoweverTheStationsAreDealtOut` in internal/coordinator/plan.
