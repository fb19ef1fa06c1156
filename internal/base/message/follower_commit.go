package message

// Kinds with which two followers commit without their silent leader. A node's log server handles them.
const (
	CommitQuery Kind = 53
	CommitReply Kind = 54
)
