package raftlog

import (
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
)

// Job is one group commit. Its methods may run on other goroutines while the Store is in use.
// WritePublic and WritePersonal may run concurrently. Once both have succeeded, the owner calls
// Store.FinishJob and RemoveObsoleteFiles, in either order.
type Job struct {
	store   *Store
	number  uint64
	segment uint32
	// closeError is from closing the previous segment's files.
	closeError error

	public, personal             codec.Writer
	publicOffset, personalOffset int

	obsoletePublic, obsoletePersonal []uint32
	obsoleteDirectories              []string
	// removal is set if the job starts a segment.
	removal *personalRemoval
}

// Run performs the whole job on the calling goroutine.
func (job *Job) Run() error {
	if err := errors.Join(job.WritePublic(), job.WritePersonal()); err != nil {
		return err
	}
	return job.RemoveObsoleteFiles()
}

// WritePublic writes and syncs the job's public frame.
func (job *Job) WritePublic() error {
	if job.closeError != nil {
		return job.closeError
	}
	return job.store.public.writeAndSync(job.segment, job.publicOffset, job.public)
}

// HasPersonal reports whether WritePersonal has anything to do.
func (job *Job) HasPersonal() bool { return len(job.personal) > 0 }

// WritePersonal writes and syncs the job's personal sections.
func (job *Job) WritePersonal() error {
	if !job.HasPersonal() {
		return nil
	}
	return job.store.personal.writeAndSync(job.segment, job.personalOffset, job.personal)
}

// HasObsoleteFiles reports whether RemoveObsoleteFiles has anything to do.
func (job *Job) HasObsoleteFiles() bool {
	return len(job.obsoletePublic)+len(job.obsoletePersonal)+len(job.obsoleteDirectories) > 0
}

// RemoveObsoleteFiles deletes the files that the job's checkpoint no longer needs. It may overlap
// with later jobs.
func (job *Job) RemoveObsoleteFiles() error {
	err := errors.Join(job.removeObsoleteDirectories(), job.store.personal.removeSegments(job.obsoletePersonal))
	if job.removal != nil {
		job.removal.isDone.Store(err == nil)
	}
	return errors.Join(err, job.store.public.removeSegments(job.obsoletePublic))
}

// encode takes the changes of all groups. first is the checkpoint if the job starts a segment.
func (job *Job) encode(first *checkpoint, promises []promiseRecord) {
	store := job.store
	active := store.segments[len(store.segments)-1]
	job.segment, job.publicOffset, job.personalOffset = active.number, active.public.length, active.personal.length
	job.public, store.frameBuffer = slices.Grow(store.frameBuffer, 128+store.pendingBytes), nil
	if first != nil {
		job.public = appendFileHeader(job.public)
	}
	frameStart := len(job.public)
	job.public = append(job.public, make([]byte, frameHeaderBytes)...)
	if first != nil {
		first.encode(&job.public)
	}
	codec.PutList(&job.public, promises, promiseRecord.encode)
	for logIndex, log := range store.logs {
		if log.isChanged {
			job.appendUpdate(active, logIndex, log)
		}
	}
	finishFrame(job.public[frameStart:], job.segment, job.publicOffset+frameStart)
	active.public.length += len(job.public)
	active.personal.length += len(job.personal)
	active.personal.isPlain = store.config.Cipher == nil
}

// appendUpdate encodes a groupUpdate with the unwritten entries of log, and records their locations.
func (job *Job) appendUpdate(active *segment, logIndex int, log *groupLog) {
	w := &job.public
	w.PutUint(uint64(log.id))
	w.PutUint(log.state.term)
	w.PutUint(log.state.vote)
	w.PutUint(log.state.commit)
	w.PutBool(log.state.hasLostData)
	w.PutUint(log.unwrittenIndex)
	unwritten := log.cache[log.unwrittenIndex-log.getFirstCachedIndex():]
	w.PutCount(len(unwritten))
	for _, cached := range unwritten {
		entry := splitEntry(cached)
		record := log.getRecord(entry.Index)
		record.segment, record.personalOffset = job.segment, job.appendPersonal(entry.Personal)
		w.PutUint(entry.Term)
		w.PutUint(uint64(record.personalOffset))
		w.PutBytes(entry.Public)
		record.setPublicExtent(entry.Public, job.publicOffset+len(*w))
		active.noteEntry(logIndex, entry.Index, record)
	}
	log.unwrittenIndex, log.isChanged = log.getLastIndex()+1, false
}

// appendPersonal returns the offset of a new frame that holds section, or 0 if section is empty. The
// checksum stays in the personal file, because a checksum of a short value discloses the value.
func (job *Job) appendPersonal(section []byte) uint32 {
	if len(section) == 0 {
		return 0
	}
	cipher := job.store.config.Cipher
	if job.personalOffset+len(job.personal) == 0 {
		job.personal = appendPersonalFileHeader(job.personal, cipher)
	}
	offset := job.personalOffset + len(job.personal)
	job.personal = appendPersonalFrame(job.personal, cipher, section, job.segment, offset)
	return uint32(offset)
}
