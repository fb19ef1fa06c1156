package message

// The kinds of package purge.
const (
	PurgeReport    Kind = 108
	WriteReport    Kind = 213
	ReferenceQuery Kind = 214
	ReferenceReply Kind = 215
)
