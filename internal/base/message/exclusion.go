package message

// Kinds with which a log replica stores the exclusion of a silent peer on other nodes. The log server handles both.
const (
	ExclusionRequest Kind = 27
	ExclusionReply   Kind = 28
)
