package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// maxBacklogBytes is the volume of entries that are not durable at which groups stop accepting more.
const maxBacklogBytes = 128 << 20

// maxFrameBufferBytes bounds the buffer that one Job leaves to the next.
const maxFrameBufferBytes = 4 << 20

const lockFileName = "LOCK"

// Options tunes a Store. A zero field takes its default.
type Options struct {
	// SegmentBytes is the file size at which a new segment starts. The default is 64 MiB.
	SegmentBytes int
	// SegmentAge is the age at which a new segment starts, which is also when obsolete files are
	// deleted. The default is 10 s.
	SegmentAge time.Duration
	// PreallocationBytes is how far files are zero-filled ahead of the data. The default is 256 KiB.
	// A crashable vfs.MemFS copies a whole file at each sync, so simulations should set it low.
	PreallocationBytes int
	// CacheBytes bounds the durable entries that each group keeps in memory. The default is 4 MiB, or 16 MiB for the newest 32.
	CacheBytes int
	// UnsafeTrustDisk lets replicas vote with whatever the disk holds, which loses committed entries. It
	// exists so that fault tests can show that they detect this (journal/log-rejoin.md).
	UnsafeTrustDisk bool
	// GetMembershipVersion, unless nil, returns a number that changes when the node learns that a voter has
	// moved to another process, before any later message is delivered.
	GetMembershipVersion func() uint64
	// MarkPath, unless empty, is the store's mark in MarkFS, which no backup or restore may cover. Without a mark,
	// every start needs the same proof as one after a reboot.
	MarkPath string
	MarkFS   vfs.FS
	// ExclusionDelay is how long a peer must be silent before a replica excludes it. The default is 30 s.
	ExclusionDelay time.Duration
	// ClaimSubdirectory, unless nil, must accept the path of each subdirectory before OpenOrSetAside reads or creates it.
	ClaimSubdirectory func(path string) error
	// StampFileName is the file that ClaimSubdirectory writes, which must stay in a mount point whose files are set aside.
	StampFileName string
	// Cipher, unless nil, encrypts new personal files. Open gives a *filecipher.WrongKeyError if a needed one has another key.
	Cipher *filecipher.Cipher
}

// Config configures a Store.
type Config struct {
	Options
	Self txn.NodeID
	FS   vfs.FS
	// Directory receives the subdirectories PublicDirectory and PersonalDirectory.
	Directory string
	// Groups lists the node's groups. The list must be the same at every start, apart from AddedGroups.
	Groups []GroupID
	// AddedGroups lists those of Groups that the files of an earlier release lack.
	AddedGroups []GroupID
	// PublicGroups lists those of Groups whose entries never have a personal section.
	PublicGroups []GroupID
	// OmitsPersonal makes encrypted sections read as purged, so that ScanLog needs no key. No group may be started.
	OmitsPersonal bool
	// Logger receives reports of lost data. It may be nil.
	Logger *slog.Logger
}

func (c *Config) getLogger() *slog.Logger { return cmp.Or(c.Logger, slog.New(slog.DiscardHandler)) }

// segmentFile describes the public or personal file of a segment.
type segmentFile struct {
	// length counts the bytes that Jobs have taken. It is 0 if the file does not exist.
	length int
	// isPlain is set for a personal file that is not encrypted.
	isPlain bool
	// highestIndexes is parallel to Store.logs. It includes entries that were overwritten later, so
	// a replay of the retained files never has a gap above the snapshot.
	highestIndexes []uint64
}

type segment struct {
	number           uint32
	public, personal segmentFile
}

// Store is the write-ahead log of one node.
type Store struct {
	config           Config
	recentCacheBytes int
	lock             io.Closer
	public, personal directory
	logs             []*groupLog
	// segments is in ascending order. Jobs write to the last one.
	segments         []*segment
	segmentStartedAt txn.Time
	// firstNewSegment is the segment that Open started.
	firstNewSegment uint32
	promises        promiseTable
	mark            markFile
	exclusions      map[replicaID]*exclusionRecord
	// discardedSegment is the last segment whose personal file DiscardPersonalFiles has deleted, or 0.
	discardedSegment uint32
	hasDiscardMarker bool
	// firstEncryptedSegment is above the number, as in PersonalSegments, of each plain personal file that Open has kept.
	firstEncryptedSegment uint32
	// setAsidePaths lists the personal directories of earlier, corrupt stores.
	setAsidePaths []string
	removals      []*personalRemoval

	// Jobs are numbered from 1. One is running if takenJob > finishedJob.
	takenJob, finishedJob uint64
	// pendingBytes and runningBytes are the cost of the entries of the next and the running Job.
	pendingBytes, runningBytes int
	needsJob                   bool
	// needsCheckpoint forces a new segment. hasNewSnapshot asks for one at SegmentAge even if idle.
	needsCheckpoint, hasNewSnapshot bool
	writtenBytes                    uint64
	// frameBuffer is the emptied public frame of the last Job.
	frameBuffer []byte
}

// Open recovers the store in config.Directory, or creates it. All recovered state is durable when it
// returns. Damage other than an incomplete last Job gives ErrCorrupt.
func Open(now txn.Time, config Config) (*Store, error) {
	config.SegmentBytes = cmp.Or(config.SegmentBytes, 64<<20)
	config.SegmentAge = cmp.Or(config.SegmentAge, 10*time.Second)
	config.PreallocationBytes = cmp.Or(config.PreallocationBytes, 256<<10)
	recentCacheBytes := config.CacheBytes
	if config.CacheBytes == 0 {
		config.CacheBytes, recentCacheBytes = 4<<20, defaultRecentCacheBytes
	}
	zeros := make([]byte, config.PreallocationBytes)
	s := &Store{
		config: config, recentCacheBytes: recentCacheBytes, exclusions: map[replicaID]*exclusionRecord{},
		public:   directory{fs: config.FS, path: config.FS.PathJoin(config.Directory, PublicDirectory), zeros: zeros},
		personal: directory{fs: config.FS, path: config.FS.PathJoin(config.Directory, PersonalDirectory), zeros: zeros},
	}
	for _, id := range config.Groups {
		s.logs = append(s.logs, &groupLog{store: s, id: id, unwrittenIndex: 1})
	}
	if err := s.initialize(now); err != nil {
		return nil, errors.Join(fmt.Errorf("open the log in %s: %w", config.Directory, err), s.Close())
	}
	return s, nil
}

func (s *Store) initialize(now txn.Time) error {
	if err := errors.Join(s.public.create(), s.personal.create()); err != nil {
		return err
	}
	lock, err := s.config.FS.Lock(s.config.FS.PathJoin(s.public.path, lockFileName))
	if err != nil {
		return fmt.Errorf("lock the directory: %w", err)
	}
	s.lock = lock
	if err := s.recoverSegments(); err != nil {
		return err
	}
	if err := errors.Join(s.findSetAsideDirectories(), s.loadMark()); err != nil {
		return err
	}
	// A new segment records where the valid data of the last one ends, so nothing follows a torn tail.
	s.needsJob, s.needsCheckpoint = true, true
	job := s.TakeJob(now)
	if err := job.Run(); err != nil {
		return err
	}
	s.FinishJob(job)
	s.firstNewSegment = job.segment
	return errors.Join(s.removeDiscardMarker(), s.openMark())
}

// Close releases the files without writing anything. No Job may be running.
func (s *Store) Close() error {
	err := errors.Join(s.public.closeFiles(), s.personal.closeFiles(), closeFile(&s.mark.file))
	if s.lock != nil {
		err = errors.Join(err, s.lock.Close())
		s.lock = nil
	}
	return err
}

// TakeJob returns everything that waits to be written, or nil if nothing does or a Job is unfinished.
func (s *Store) TakeJob(now txn.Time) *Job {
	isExpired := now.HasElapsed(s.segmentStartedAt, s.config.SegmentAge)
	hasWork := s.needsJob || (isExpired && (s.hasNewSnapshot || len(s.setAsidePaths) > 0))
	if !hasWork || s.takenJob > s.finishedJob {
		return nil
	}
	s.takenJob++
	job := &Job{store: s, number: s.takenJob}
	var first *checkpoint
	if s.needsCheckpoint || isExpired || s.isSegmentFull() {
		first = s.startSegment(now, job)
	}
	job.encode(first, s.promises.takeRecords(now, first != nil))
	s.needsJob, s.pendingBytes, s.runningBytes = false, 0, s.pendingBytes
	return job
}

// FinishJob reports that the writes of job succeeded. If they failed, the node must stop: after a
// failed sync the contents of a file are unknown.
func (s *Store) FinishJob(job *Job) {
	if job.number != s.takenJob || job.number == s.finishedJob {
		panic(fmt.Sprintf("raftlog: job %d is not running", job.number))
	}
	s.finishedJob, s.runningBytes = job.number, 0
	s.mark.position, s.mark.isChanged = s.getEndPosition(), true
	s.writtenBytes += uint64(len(job.public) + len(job.personal))
	if cap(job.public) <= maxFrameBufferBytes {
		s.frameBuffer = job.public[:0]
	}
	for _, log := range s.logs {
		log.shrinkCache(s.config.CacheBytes)
	}
}

func (s *Store) isSegmentFull() bool {
	active := s.segments[len(s.segments)-1]
	// Each segment starts with the snapshots, so large ones must be a small part of it.
	limit := s.config.SegmentBytes + s.countAttachmentBytes(active.number)
	for _, log := range s.logs {
		limit += 4 * len(log.snapshot.Data)
	}
	return max(active.public.length, active.personal.length) >= limit
}

func (s *Store) isBacklogged() bool { return s.pendingBytes+s.runningBytes >= maxBacklogBytes }

func (s *Store) addSegment(number uint32) *segment {
	added := &segment{
		number:   number,
		public:   segmentFile{highestIndexes: make([]uint64, len(s.logs))},
		personal: segmentFile{highestIndexes: make([]uint64, len(s.logs))},
	}
	s.segments = append(s.segments, added)
	return added
}

// startSegment returns the checkpoint of a new segment, and gives job the files that it makes
// obsolete. They need not be a prefix: an idle group retains only the segments that hold its entries.
func (s *Store) startSegment(now txn.Time, job *Job) *checkpoint {
	job.closeError = errors.Join(s.public.closeFiles(), s.personal.closeFiles())
	job.obsoleteDirectories = s.takeObsoleteDirectories()
	first := &checkpoint{node: s.config.Self, discardedSegment: s.discardedSegment}
	number := uint32(1)
	if len(s.segments) > 0 {
		number = s.segments[len(s.segments)-1].number + 1
	}
	s.relocateSparseLogs(number)
	var retained []*segment
	for _, old := range s.segments {
		if old.personal.length > 0 && !s.isPersonalNeeded(&old.personal) {
			job.obsoletePersonal, old.personal.length = append(job.obsoletePersonal, old.number), 0
		}
		if s.isNeeded(&old.public) || s.countAttachmentBytes(old.number) > 0 {
			retained = append(retained, old)
			first.segments = append(first.segments, segmentExtent{number: old.number, length: old.public.length})
		} else {
			job.obsoletePublic = append(job.obsoletePublic, old.number)
		}
	}
	for _, log := range s.logs {
		first.snapshots = append(first.snapshots, log.buildGroupSnapshot(number))
		log.isChanged = true
	}
	s.segments, s.segmentStartedAt, s.needsCheckpoint, s.hasNewSnapshot = retained, now, false, false
	s.addSegment(number)
	s.trackRemoval(job)
	return first
}

func (s *Store) isNeeded(file *segmentFile) bool {
	for i, log := range s.logs {
		if file.highestIndexes[i] > log.snapshot.Index {
			return true
		}
	}
	return false
}

// noteEntry records that the segment holds entry index of the group at logIndex in Store.logs.
func (g *segment) noteEntry(logIndex int, index uint64, record *entryRecord) {
	g.public.highestIndexes[logIndex] = max(g.public.highestIndexes[logIndex], index)
	if record.personalOffset != 0 {
		g.personal.highestIndexes[logIndex] = max(g.personal.highestIndexes[logIndex], index)
	}
}

func (s *Store) findLog(id GroupID) int { return slices.Index(s.config.Groups, id) }

// StoreStatus describes a Store for metrics.
type StoreStatus struct {
	SegmentCount int
	// PublicBytes and PersonalBytes are the retained data, without preallocation.
	PublicBytes, PersonalBytes int64
	// JobCount and WrittenBytes count the finished Jobs since Open.
	JobCount, WrittenBytes uint64
}

// GetStatus returns the store's status.
func (s *Store) GetStatus() StoreStatus {
	status := StoreStatus{SegmentCount: len(s.segments), JobCount: s.finishedJob, WrittenBytes: s.writtenBytes}
	for _, retained := range s.segments {
		status.PublicBytes += int64(retained.public.length)
		status.PersonalBytes += int64(retained.personal.length)
	}
	return status
}
