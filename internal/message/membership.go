package message

// Placements is the one kind that the transport itself sends and handles.
const Placements Kind = 255
