package message

// PurgeReport is the one kind that a node's purge tracker handles.
const PurgeReport Kind = 108
