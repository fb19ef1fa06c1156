package message

// ReplicaHeartbeat goes from a log replica to the log server that spools its stream.
const ReplicaHeartbeat Kind = 58

// SpoolRequest goes to that log server from an executor of its zone that takes the stream from another zone.
const SpoolRequest Kind = 59
