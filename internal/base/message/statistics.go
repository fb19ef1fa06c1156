package message

// The kinds of package statementstats, which stay within a region.
const (
	StatisticsRequest Kind = 234
	StatisticsReply   Kind = 235
)
