package recovery

import (
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/hometransfer"
	"github.com/domicile-db/domicile/internal/log/commit"
	"github.com/domicile-db/domicile/internal/log/logserver"
	"github.com/domicile-db/domicile/internal/sql"
)

// HeaderRequest asks for one page of the batches from FirstSequence through LastSequence in a copy of Stream on VirtualNode.
// The node skips those that it has truncated, and may skip those sealed before Since.
type HeaderRequest struct {
	VirtualNode   txn.NodeID         `json:"virtual_node"`
	Stream        txn.Stream         `json:"stream"`
	Kind          logserver.CopyKind `json:"kind"`
	Since         txn.Time           `json:"since"`
	FirstSequence uint64             `json:"first_sequence"`
	LastSequence  uint64             `json:"last_sequence"`
	// LastEra is the last era of the global log.
	LastEra txn.Era `json:"last_era"`
}

// HeaderPage describes the batches from FirstSequence up to but excluding NextSequence. The HTTP token grants no access
// to rows, so it has neither keys nor programs.
type HeaderPage struct {
	FirstSequence uint64   `json:"first_sequence"`
	FirstSeal     txn.Seal `json:"first_seal"`
	NextSequence  uint64   `json:"next_sequence"`
	// Headers has the cross-border records, and the others after HeaderRequest.LastEra with their assigned Position.
	Headers []txn.Header `json:"headers"`
	// LastLocalRecord is the position of the last record that is not cross-border, and LastWriteSet that of the last resolved one.
	LastLocalRecord txn.Position     `json:"last_local_record"`
	LastWriteSet    txn.Position     `json:"last_write_set"`
	Proposals       []LoggedProposal `json:"proposals"`
	// LastEraOfKnownSchema is the highest era of a batch whose SchemaEra is at most HeaderRequest.LastEra, or 0.
	LastEraOfKnownSchema txn.Era `json:"last_era_of_known_schema,omitempty"`
	// Verdicts has the position of each txn.Verdict, in ascending order.
	Verdicts []txn.Position `json:"verdicts"`
	// StageFinishes has the seal of each global batch for which sql.MayFinishStage holds.
	StageFinishes []txn.Seal `json:"stage_finishes"`
	// Certificates has the highest one for each witness and freeze.
	Certificates []txn.Certificate `json:"certificates"`
}

// LoggedProposal is a record in the batch of the global log that opens Era.
type LoggedProposal struct {
	Era      txn.Era         `json:"era"`
	Proposal commit.Proposal `json:"proposal"`
}

// ReadPage answers r from the log server of r.VirtualNode.
func (r *HeaderRequest) ReadPage(logs *logserver.Server) (page HeaderPage, _ error) {
	retainedSequence, err := logs.FindSequence(r.Stream, r.Kind, r.Since)
	page.FirstSequence = max(r.FirstSequence, retainedSequence)
	if page.NextSequence = page.FirstSequence; err != nil || page.FirstSequence > r.LastSequence {
		return page, err
	}
	batches, err := logs.ReadCopy(r.Stream, r.Kind, page.FirstSequence)
	if err == nil && len(batches) == 0 {
		err = fmt.Errorf("virtual node %d no longer has batch %d", r.VirtualNode, page.FirstSequence)
	}
	for i := 0; i < len(batches) && page.NextSequence <= r.LastSequence && err == nil; i++ {
		err = page.addBatch(r, batches[i].Public)
	}
	return page, err
}

func (page *HeaderPage) addBatch(request *HeaderRequest, encoded []byte) error {
	batch, err := txn.DecodeBatch(encoded)
	if err != nil {
		return err
	}
	if page.NextSequence++; batch.Sequence == page.FirstSequence {
		page.FirstSeal = batch.Seal
	}
	if batch.SchemaEra != 0 && batch.SchemaEra <= request.LastEra {
		page.LastEraOfKnownSchema = batch.Seal.Era
	}
	page.addCertificates(batch.Certificates)
	for _, verdict := range batch.Verdicts {
		page.Verdicts = append(page.Verdicts, verdict.Position)
	}
	for _, entry := range filterSlice(batch.Entries, func(entry txn.Entry) bool { return !hometransfer.IsCommand(entry.Record) }) {
		record, err := txn.DecodeRecord(entry.Record)
		if err != nil {
			return fmt.Errorf("record %d of batch %d: %w", entry.Index, batch.Sequence, err)
		}
		if request.Stream == txn.GlobalStream {
			// A malformed proposal is void.
			if proposal, err := commit.DecodeProposal(&record); err == nil && commit.IsProposal(&record.Header) {
				page.Proposals = append(page.Proposals, LoggedProposal{Era: batch.Seal.Era, Proposal: proposal})
			} else if sql.MayFinishStage(record.Program) {
				page.StageFinishes = slices.Compact(append(page.StageFinishes, batch.Seal))
			}
			continue
		}
		if !record.IsCrossBorder() {
			record.Position = txn.NewLocalPosition(batch.Seal, request.Stream, entry.Index)
			if page.LastLocalRecord = record.Position; record.IsResolved {
				page.LastWriteSet = record.Position
			}
		}
		if record.IsCrossBorder() || record.Position.Era > request.LastEra {
			record.Buckets = nil
			page.Headers = append(page.Headers, record.Header)
		}
	}
	return nil
}

func (page *HeaderPage) addCertificates(certificates []txn.Certificate) {
	for _, added := range certificates {
		index := slices.IndexFunc(page.Certificates, func(c txn.Certificate) bool { return c.Witness == added.Witness && c.FrozenBelow == added.FrozenBelow })
		if index < 0 {
			page.Certificates = append(page.Certificates, added)
		} else {
			page.Certificates[index].Seal = txn.MaxSeal(page.Certificates[index].Seal, added.Seal)
		}
	}
}
