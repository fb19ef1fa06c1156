package message

// Kinds that the digestcheck.Checker of a node's executor handles.
const (
	DigestRequest    Kind = 87
	DigestReply      Kind = 88
	DivergenceNotice Kind = 89
)
