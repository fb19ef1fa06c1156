package archive

import (
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// leaseFileName is an empty file whose modification time shows that a node is running a Rewrite.
const leaseFileName = "rewrite-lease"

var (
	temporaryPattern = regexp.MustCompile(`^(\.writing-.+|rewrite-\d+-\w+-(new|manifest)|\d+(-\w+)?~\w+)$`)
	manifestPattern  = regexp.MustCompile(`^manifest\.(\d+)$`)
	rewritePattern   = regexp.MustCompile(`^rewrite-(\d+)-\w+-\w+$`)
)

// Rewrite replaces segments of a complete backup. Commit is atomic, and until then a reader sees no change. Several
// nodes may rewrite one generation at once: their files have distinct names, and only one Commit succeeds.
type Rewrite struct {
	// Manifest is what Commit writes. It starts without Segments.
	Manifest
	backup       *Backup
	namePrefix   string
	segmentCount int
}

// NewRewrite starts the generation after that of current. It keeps the format version, so that the release which has taken the
// backup can still restore it.
func (b *Backup) NewRewrite(current Manifest) *Rewrite {
	next := current
	next.version = max(current.version, firstEncryptedVersion)
	next.Generation, next.Segments, next.IsPlaintext = current.Generation+1, nil, false
	next.TableGenerations, next.AddedLinks = map[txn.RelationID]int{}, slices.Clone(current.AddedLinks)
	maps.Copy(next.TableGenerations, current.TableGenerations)
	return &Rewrite{Manifest: next, backup: b, namePrefix: fmt.Sprintf("rewrite-%d-%s-", next.Generation, rand.Text())}
}

// Start must precede the first segment of r. It creates the file that Commit links, and without which Commit fails.
func (r *Rewrite) Start() error {
	return r.backup.root.WriteMarker(r.namePrefix + manifestFileName)
}

// NewSegment starts a further segment. The caller adds it to r.Segments once it is written.
func (r *Rewrite) NewSegment() *SegmentBuilder {
	r.segmentCount++
	builder := r.backup.newVersionedSegmentBuilder(r.version, fmt.Sprintf("%s%06d", r.namePrefix, r.segmentCount), r.Seal)
	builder.temporaryName = r.namePrefix + "new"
	return builder
}

// Commit publishes r.Manifest. It fails if another Rewrite of the generation has committed.
func (r *Rewrite) Commit() error {
	// No manifest is deleted before its backup, so a delayed Commit cannot take the name of an earlier generation.
	return r.backup.root.PublishFile(r.namePrefix+manifestFileName, fmt.Sprintf("%s.%d", manifestFileName, r.Generation), newVersionedFileBuilder(r.version, r.Manifest).data)
}

// Discard deletes the files of r, which must not have called Commit.
func (r *Rewrite) Discard() error {
	return r.backup.deleteMatchingFiles(func(name string) bool { return strings.HasPrefix(name, r.namePrefix) })
}

// CancelRewrites deletes the files of every Rewrite of generation, unless one has committed. A running one then cannot commit.
func (b *Backup) CancelRewrites(generation int) error {
	names, err := b.listFileNames(func(name string) bool { return parseGeneration(rewritePattern, name) == generation })
	isCanceled := map[string]bool{}
	for _, name := range names {
		isCanceled[name], err = true, errors.Join(err, b.root.RemoveAll(name[:strings.LastIndex(name, "-")+1]+manifestFileName))
	}
	current, manifestErr := b.ReadManifest()
	if err = errors.Join(err, manifestErr); err != nil || current.Generation >= generation {
		return err
	}
	return b.deleteMatchingFiles(func(name string) bool { return isCanceled[name] })
}

// parseGeneration returns 0 unless name matches pattern.
func parseGeneration(pattern *regexp.Regexp, name string) (generation int) {
	if match := pattern.FindStringSubmatch(name); match != nil {
		generation, _ = strconv.Atoi(match[1]) // an overflow gives the highest generation
	}
	return generation
}

func (b *Backup) listFileNames(isSelected func(name string) bool) ([]string, error) {
	names, err := b.root.ListNames(".")
	return slices.DeleteFunc(names, func(name string) bool { return !isSelected(name) || !filePattern.MatchString(name) }), err
}

func (b *Backup) deleteMatchingFiles(isSelected func(name string) bool) error {
	names, err := b.listFileNames(isSelected)
	for _, name := range names {
		err = errors.Join(err, b.root.RemoveAll(name))
	}
	// An earlier call may have been interrupted before its sync.
	return errors.Join(err, b.root.SyncDirectory("."))
}

func (b *Backup) findManifestName() (string, error) {
	names, err := b.listFileNames(manifestPattern.MatchString)
	return slices.MaxFunc(append(names, manifestFileName), func(first, second string) int {
		return parseGeneration(manifestPattern, first) - parseGeneration(manifestPattern, second)
	}), err
}

// DeleteReplacedSegments deletes the segments that current, a committed manifest, does not list, apart from those of later generations.
func (b *Backup) DeleteReplacedSegments(current Manifest) error {
	// The node that committed current may have stopped before its sync.
	if err := b.root.SyncDirectory("."); err != nil {
		return err
	}
	isListed := map[string]bool{}
	for _, segment := range current.Segments {
		isListed[segment.Name] = true
	}
	return b.deleteMatchingFiles(func(name string) bool {
		return isSegmentFile(name) && !isListed[name] && parseGeneration(rewritePattern, name) <= current.Generation
	})
}

func isSegmentFile(name string) bool {
	return strings.HasPrefix(name, segmentPrefix) || strings.HasPrefix(name, subjectPrefix) || strings.HasPrefix(name, temporaryPrefix) || rewritePattern.MatchString(name)
}

// RenewRewriteLease sets the result of ReadRewriteLease to now. The lease only avoids duplicate work.
func (b *Backup) RenewRewriteLease() error {
	return b.root.WriteMarker(leaseFileName)
}

// ReleaseRewriteLease undoes RenewRewriteLease.
func (b *Backup) ReleaseRewriteLease() error { return b.root.RemoveAll(leaseFileName) }

// ReadRewriteLease returns the time of the last RenewRewriteLease, or the zero time.
func (b *Backup) ReadRewriteLease() (time.Time, error) {
	info, err := b.root.ReadInfo(leaseFileName)
	if err != nil {
		return time.Time{}, ignoreAbsence(err)
	}
	return info.ModifiedAt, nil
}
