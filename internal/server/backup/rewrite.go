package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"syscall"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/server/backup/rowcipher"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// rewriter writes the next generation of a complete backup, for a conversion or a late subject key. It reads each replaced
// segment twice: first to choose and register the bindings of its rows, and then to encrypt them.
//
// It may stop at any point. Until its commit, it has only added files that no manifest lists, and secrets that no row uses.
type rewriter struct {
	*archive.Rewrite
	backup      *archive.Backup
	repository  *repository.Repository
	ledgerEntry repository.Backup
	// bindRows returns the new parts of each of rows, which are those of one segment. A row without any keeps its ciphertext,
	// and loses its plaintext.
	bindRows func(ctx context.Context, rows []archive.Row) ([][]plannedPart, error)
}

// getOwnInsertion returns the insertion of a holder that only this backup has.
func (w *rewriter) getOwnInsertion() holder.Insertion {
	return holder.Insertion{Time: w.Seal.Time, Nonce: crc32.ChecksumIEEE([]byte(w.BackupID))}
}

// replaceSegments commits the manifest that has new segments for replaced, in addition to w.Segments.
func (w *rewriter) replaceSegments(ctx context.Context, replaced []archive.Segment) (err error) {
	defer func() {
		// The files of interrupted rewrites may be what fills the volume.
		if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			err = errors.Join(err, w.backup.CancelRewrites(w.Generation))
		}
	}()
	err = w.Start()
	targets := newTargetBatch(w.backup.ID, func(targets []holder.Target) error { return w.repository.RegisterTargets(w.ledgerEntry, targets) })
	plans := make([]archive.Segment, len(replaced))
	for i := 0; i < len(replaced) && err == nil; i++ {
		plans[i], err = w.planSegment(ctx, replaced[i], targets)
	}
	if err == nil {
		err = targets.flushTargets()
	}
	keyring := w.repository.NewKeyring(w.ledgerEntry)
	for i := 0; i < len(replaced) && err == nil; i++ {
		err = cmp.Or(w.rewriteSegment(replaced[i], plans[i], keyring), context.Cause(ctx))
	}
	if err != nil {
		return errors.Join(err, w.Discard())
	}
	return w.Commit()
}

// planSegment writes a temporary segment that has the encoded parts of each row of source instead of that row.
func (w *rewriter) planSegment(ctx context.Context, source archive.Segment, targets *targetBatch) (archive.Segment, error) {
	rows, err := w.backup.ReadSegment(source)
	if err = cmp.Or(err, context.Cause(ctx)); err != nil {
		return archive.Segment{}, err
	}
	parts, err := w.bindRows(ctx, rows)
	for i := 0; i < len(rows) && err == nil; i++ {
		rows[i] = archive.Row{Key: rows[i].Key, Row: encodePlannedParts(parts[i])}
		for _, part := range parts[i] {
			err = cmp.Or(err, targets.addBinding(part.binding))
		}
	}
	if err != nil {
		return archive.Segment{}, err
	}
	return w.writeSegment(rows)
}

func (w *rewriter) writeSegment(rows []archive.Row) (archive.Segment, error) {
	builder := w.NewSegment()
	for _, next := range rows {
		builder.Add(next)
	}
	return builder.Write(txn.NodeID(0))
}

func (w *rewriter) rewriteSegment(source, plan archive.Segment, keyring *repository.Keyring) error {
	rows, err := w.backup.ReadSegment(source)
	planned, planErr := w.backup.ReadSegment(plan)
	if err = cmp.Or(err, planErr); err != nil {
		return err
	}
	decrypter, encrypter := rowcipher.New(keyring, w.backup.ID), rowcipher.New(keyring, w.backup.ID)
	encrypter.PrefetchSecrets(rows)
	plaintexts := map[int]personal.Values{}
	for i := range rows {
		if len(planned[i].Row) == 0 {
			continue
		}
		parts, err := decodePlannedParts(planned[i].Row)
		isErased := false
		if len(rows[i].Encrypted.Ciphertext) > 0 && err == nil {
			isErased, err = decrypter.DecryptParts(&rows[i], selectEveryBinding)
		}
		if err == nil {
			plaintexts[i], err = encryptParts(encrypter, &rows[i], parts, isErased)
		}
		if err != nil {
			return err
		}
	}
	written, err := w.writeSegment(rows)
	if w.Segments = append(w.Segments, written); err != nil {
		return err
	}
	return w.verifySegment(written, plaintexts, decrypter)
}

// verifySegment fails unless the rows of segment decrypt to plaintexts, which is keyed by their indexes, or were erased meanwhile.
func (w *rewriter) verifySegment(segment archive.Segment, plaintexts map[int]personal.Values, cipher *rowcipher.Cipher) error {
	rows, err := w.backup.ReadSegment(segment)
	for i := 0; i < len(rows) && err == nil; i++ {
		expected, isRewritten := plaintexts[i]
		if !isRewritten {
			continue
		}
		var isErased bool
		if isErased, err = cipher.DecryptParts(&rows[i], selectEveryBinding); isErased {
			expected = selectValues(expected, func(reference txn.Reference) bool {
				_, isFound := rows[i].Values.Find(reference)
				return isFound
			})
		}
		if err == nil && !bytes.Equal(rows[i].Values, expected) {
			return fmt.Errorf("row %d of the new segment %s does not decrypt to its values", i, segment.Name)
		}
	}
	return err
}
