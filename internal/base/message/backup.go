package message

// A gateway asks a node of an erasure's home to record it in that region's backups.
const (
	ErasureRecordRequest Kind = 38
	ErasureRecordReply   Kind = 39
)

// ErasurePrepareRequest precedes the submission of an erasure. ErasureRecordReply answers it too.
const ErasurePrepareRequest Kind = 160
