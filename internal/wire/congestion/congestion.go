// Package congestion selects TCP's congestion control for each connection, by what the connection carries.
//
// CUBIC takes every lost packet for congestion, so between regions with 0.1% loss it carries less than
// 1 MB/s. BBR keeps its rate under loss, but every ten seconds it limits a connection to four packets for
// 200 ms, which would delay a round key. So connections start with CUBIC, and only distant ones that carry
// bids or history change to BBR. See journal/slow-links.md.
//
// Where the host refuses an algorithm, and on systems other than Linux, a connection keeps the one that it has.
package congestion

// Algorithm is the kernel's name of a congestion control.
type Algorithm string

// The algorithms in use.
const (
	CUBIC Algorithm = "cubic"
	BBR   Algorithm = "bbr"
)
