package raftlog

import "bytes"

// Every checkpoint holds each group's snapshot, but only the first after a change holds its Attachment. Later ones
// name that segment, and list it as needed.

// setSnapshot replaces the snapshot, and makes the next checkpoint store its attachment if that has changed.
func (l *groupLog) setSnapshot(snapshot Snapshot) {
	if !bytes.Equal(snapshot.Attachment, l.snapshot.Attachment) {
		l.attachmentSegment = 0
	}
	l.snapshot = snapshot
}

// buildGroupSnapshot returns the part of l in the checkpoint that starts segment number.
func (l *groupLog) buildGroupSnapshot(number uint32) groupSnapshot {
	snapshot := l.snapshot
	if l.attachmentSegment != 0 {
		snapshot.Attachment = nil
	} else if len(snapshot.Attachment) > 0 {
		l.attachmentSegment = number
	}
	return groupSnapshot{group: l.id, snapshot: snapshot, purgedIndex: l.purgedIndex, firstSegment: l.firstSegment, attachmentSegment: l.attachmentSegment}
}

// countAttachmentBytes returns the size of the current attachments that segment number holds.
func (s *Store) countAttachmentBytes(number uint32) (byteCount int) {
	for _, log := range s.logs {
		if log.attachmentSegment == number {
			byteCount += len(log.snapshot.Attachment)
		}
	}
	return byteCount
}

// restoreAttachments takes the current attachments from first, which is the checkpoint of segment number.
func (s *Store) restoreAttachments(number uint32, first *checkpoint) error {
	for _, log := range s.logs {
		if log.attachmentSegment != number {
			continue
		}
		for _, item := range first.snapshots {
			if item.group == log.id {
				log.snapshot.Attachment = item.snapshot.Attachment
			}
		}
		if len(log.snapshot.Attachment) == 0 {
			return s.public.newCorruptionError(number, fileHeaderBytes)
		}
	}
	return nil
}
