package message

// ReplayProgress is handled by a node's log server.
const ReplayProgress Kind = 60

// Kinds of package hometransfer, which a node's executor handles.
const (
	HomeSurveyRequest Kind = 120
	HomeSurveyReply   Kind = 121
	HomePageRequest   Kind = 122
	HomePageReply     Kind = 123
)
