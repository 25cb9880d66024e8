// Package roads matches a saved reading to one directed segment of a road network, or to none.
//
// A match depends only on the reading and on the network's version. It is computed in integers, so every machine gets the same.
// journal/road-matching.md says why the rule is as it is, and how often it is right. audit.Roads is a checker written from the text below.
//
// # Notation
//
// a/b rounds towards zero, a>>n is a divided by 2^n and rounded down, and isqrt(a) is the square root rounded down. Nothing overflows.
// For a whole number of degrees d, SIN(d) and COS(d) are 16384 times its sine and cosine, rounded to the nearest integer.
//
// A position is x (longitude) and y (latitude) in 1e-7 degrees, a speed or limit is in 0.01 m/s, and the accuracy is in centimetres.
// The streets' numbers and the accuracy are multiplied by 1e7 or 100 in 64-bit floating point, and rounded to the nearest integer, halves away from zero.
// Distances are in steps of 4e-7 degrees of latitude, about 4.5 cm. In a score, 1024 stands for odds of e to 1 against.
//
// # Segments
//
// Streets are taken in the order of their ids' bytes. Each has a forward segment, which runs along its line, and then, unless it is one-way, a backward one.
// Segments are numbered from 0 in that order.
//
//	kind          motorway  trunk  primary  secondary  tertiary  minor
//	KIND                 0   1024     1280       1536      1792   2048
//	usual limit       3600   3000     2800       2800      2200   1400
//
// A segment whose limit is 0 or absent has its kind's usual one. A street's LIMIT is the higher of its segments' limits. Those for trucks and buses play no part.
//
// # Pieces
//
// Take each two consecutive vertices A and B of a street's line, and let n = (max(|Bx-Ax|, |By-Ay|) + 32767) / 32768. For i from 0 to n-1
// there is a piece from P = A + (B-A)*i/n to Q = A + (B-A)*(i+1)/n. So a repeated vertex makes none. For each piece:
//
//	mx, my = (Px+Qx)>>1, (Py+Qy)>>1                                its middle
//	d, r   = |my| / 10000000, and the remainder
//	c      = COS(d) - (COS(d)-COS(d+1))*r/10000000                 the scale of longitude there
//	e, n   = (Qx-Px)*c, (Qy-Py)*16384
//	length = isqrt(e*e + n*n)
//	ux, uy = e*16384/length, n*16384/length                        its direction
//
// # The rule
//
// From the network's accuracy a:
//
//	spread = isqrt(a*a + 250*250)*1000/4453                        the error of positions, and 2.5 m for lanes
//	reach  = min(5*spread, 3*spread + 270)
//	weight = 67108864/(spread*spread)
//
// For a reading at x, y with the speed v and the heading h, and for each piece:
//
//	dot     = (SIN(h)*ux + COS(h)*uy) >> 14                        or 0 without a heading
//	setback = spread*max(800-v, 0)/800                             queues stand before junctions, not after them
//	along   = (x-mx)*(ux*c/16384) + (y-my)*uy - 4*setback*dot
//	right   = (x-mx)*(uy*c/16384) - (y-my)*ux                      or minus that, where traffic keeps left
//	beyond  = max(|along| - length/2, 0) >> 16
//	aside   = |right| >> 16
//	square  = aside*aside + 2*beyond*beyond
//
// The piece is out of reach if square > reach*reach. Otherwise it gives each segment of its street a misfit:
//
//	forward:  (square*weight >> 17) + turn(16384-dot) + (1 if right < 0)
//	backward: (square*weight >> 17) + turn(16384+dot) + (1 if right > 0)
//	turn(t) = min(2*t, 2560 + (3*t >> 3))                          or 0 without a heading
//
// Rounding can make a misfit slightly negative. A segment's misfit is the least that any piece gives it.
// The segment is a candidate if that is below 14336. Its score is then
//
//	misfit + min(KIND + 4*max(v - (11*LIMIT/10 + 200), 0), 6144)
//
// The reading matches the candidate with the least score, and of several the one with the lowest number. Without a candidate it is unmatched.
// The match is a close call if another candidate's misfit is less than the chosen one's misfit plus 1024.
//
// # What follows for speeders
//
// Kind and speed only choose among candidates, so they never leave a reading unmatched. Whenever they overrule position and heading, the match is a close call.
// And they count for at most 6144: a reading that lies on a street's line and heads along it stays there at any speed, unless another road is within 3.5 spreads.
// That is 14 m at an accuracy of 3 m, and 30 m at 8 m. Nearer than that, a speeder cannot be told from the faster road's stray readings, and may be counted with them.
package roads
