package message

// The kinds of package keycustody.
const (
	KeyRequest Kind = 220
	KeyReply   Kind = 221
)
