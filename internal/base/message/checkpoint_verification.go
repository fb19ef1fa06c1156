package message

// Kinds with which an executor asks the log server whether its checkpoint belongs to the log's history.
const (
	BatchVerificationRequest Kind = 57
	BatchVerificationReply   Kind = 126
)
