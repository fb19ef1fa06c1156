package batchlog

// Resign is raftlog.Group.Resign.
func (l *Log) Resign() bool { return l.group.Resign() }
