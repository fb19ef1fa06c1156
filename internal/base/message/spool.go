package message

// ReplicaHeartbeat goes from a log replica to the log server that spools its stream.
const ReplicaHeartbeat Kind = 58
