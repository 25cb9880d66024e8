# Small requests of many tokens killed a gateway or a station

Fixed. Crash.

**How it showed.** In an independent review, at a gateway that was told 512 MB and had 1 GB. Each token opened 250 connections, sent a malformed body of 16 kB on each, and ended them all at once.
Eight tokens took it to 791 MB, and 16 killed it. With that mended, 64 killed it by their connections, and a station of 1 GB too.

**Cause.** Two things counted against no shared limit. A body of up to 16 kB was decoded without a turn, though its 8,000 wrong values take over 2 MB. And connections, of up to about 90 kB each, were limited only for each token.

**Fix.** A body with more than 256 values waits for its turn to be decoded, as a large one does. A node keeps one connection for each 100 kB of its memory, for all tokens but the root together.
A second review found that the first form of this limit refused 904 of 5,000 subscribers at a gateway of 512 MB, and that 16 tokens could leave each other one only 8 connections, which were beyond the limit.
So when all are taken, the token that uses the largest part of its own limit now gives way.
A station also gave its connections all of its control group's memory, and let its garbage double that. It now gives them half, and collects sooner when its memory is nearly used up.

**Cost.** Such a body may wait behind one of each other token. Connections beyond that limit get 429 or close another's, and some hundreds of tokens with 8 each can keep a new one out.
A station of 1 GB has no room for a neighbour's 5,000 vehicles if each has a connection of its own. A station or a coordinator takes at least 5,242 however little memory it has, and at most 65,536.

**Test.** `TestAShortBodyWithManyValuesWaitsForItsTurnToBeDecoded` in internal/gateway/httpapi, `TestTheConnectionsOfAllTokensShareOneLimitThatLocksNoneOut`,
`TestTokensThatHaveAllConnectionsGiveWayInProportionToTheirLimits` and `TestAGatewayOf512MBTakes5000Subscribers` in internal/platform/access,
and `TestANodeThatIsToldNoMemoryStillLimitsTheTokensConnections` and `TestAStationLeavesHalfOfItsMemoryToOtherThingsThanConnections` in internal/platform/process.
