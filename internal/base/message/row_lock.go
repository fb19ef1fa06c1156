package message

// The kinds that package rowlock handles.
const (
	RowLockRequest     Kind = 191
	RowLockReply       Kind = 192
	RowLockRecall      Kind = 193
	RowLockRecallReply Kind = 194
)

// IsForRowLocks reports whether package rowlock handles k.
func (k Kind) IsForRowLocks() bool { return k >= RowLockRequest && k <= RowLockRecallReply }
