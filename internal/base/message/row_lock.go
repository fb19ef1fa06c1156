package message

// The kinds that package rowlock handles.
const (
	RowLockRequest Kind = 191
	RowLockReply   Kind = 192
)
