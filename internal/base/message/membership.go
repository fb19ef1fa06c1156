package message

// Departure is handled by a node's executor.
const Departure Kind = 86

// Placements is the one kind that the transport itself sends and handles.
const Placements Kind = 255
