package message

// Kinds with which the routers of a region aggregate its periodic reports.
const (
	ReportBundle    Kind = 14
	ReportAggregate Kind = 15
	ReportRefusal   Kind = 16
)
