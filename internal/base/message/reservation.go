package message

// Reservation is the one kind that a gateway's reservation table handles.
const Reservation Kind = 190
