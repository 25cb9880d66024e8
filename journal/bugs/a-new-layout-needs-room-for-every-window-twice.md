# A new layout needs room for every window twice

Found by the maintainers while mending [the suspension of all queries](a-new-layout-suspended-every-query.md), and shown in the merger's simulation.
If the readings in its windows take over half of a merger's room, the newer layout suspends some queries. The older one answers them meanwhile.
By the code, they then have gaps from its retirement until their windows are filled, and a query across a border can keep the newer layout from ever catching up.
The coordinator does not look at the mergers' room before it starts a layout, not even one with fewer territories.

**Open.** The older layout could give up each query as soon as the newer has it, so that only a few are held twice at a time. A drain after which the queries cannot fit should be refused.

Test: `TestANewLayoutSuspendsNoQueryWithALargeWindow` in internal/merger is expected to fail.
