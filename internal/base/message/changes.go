package message

// The kinds of package changelog, which stay within a region.
const (
	ChangesRequest Kind = 240
	ChangesReply   Kind = 241
)
