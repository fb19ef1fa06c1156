package message

// Kinds with which a gateway has the owner of a partition run its statements. A node's forwarding.Server handles the
// request, and its read client the reply.
const (
	StatementRequest Kind = 175
	StatementReply   Kind = 176
)
