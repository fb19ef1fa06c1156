package message

// Kinds with which a shard pulls the large inputs of a transaction from another.
const (
	InputsOffer        Kind = 91
	InputsChunkRequest Kind = 92
	InputsChunk        Kind = 93
)

// Continued marks a frame that holds a leading part of the next message. It never leaves the transport.
const Continued Kind = 131
