package message

// Kinds with which the log server of a log that has lost batches takes them back from a mirror or a spool.
const (
	RepairRequest Kind = 36
	RepairReply   Kind = 37
)
