package backup

import (
	"bytes"
	"runtime"
	"slices"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/server/backup/rowcipher"
)

// exportEncrypter encrypts the rows of an export, once all nodes have registered their holders. It is not safe for concurrent use.
type exportEncrypter struct {
	*export
	graph         linkGraph
	subjectFinder *archive.RowFinder
	keyring       *repository.Keyring
	cipher        *rowcipher.Cipher
}

// maxEncrypterCount bounds the cores of an export, which also leaves half of them to clients.
const maxEncrypterCount = 8

func (e *export) newEncrypters(subjectSegments []archive.Segment) (encrypters []*exportEncrypter) {
	graph := newLinkGraph(e.catalog)
	for range min(max(runtime.GOMAXPROCS(0)/2, 1), maxEncrypterCount) {
		encrypters = append(encrypters, &exportEncrypter{export: e, graph: graph, subjectFinder: e.backup.NewRowFinder(subjectSegments)})
	}
	e.resetKeyrings(encrypters...)
	return encrypters
}

// resetKeyrings gives encrypters one new keyring.
func (e *export) resetKeyrings(encrypters ...*exportEncrypter) {
	keyring := e.repository.NewKeyring(e.ledgerEntry)
	for _, x := range encrypters {
		x.keyring, x.cipher = keyring, rowcipher.New(keyring, e.backup.ID)
	}
}

// encryptRows replaces the Values of rows by their ciphertexts.
func (x *exportEncrypter) encryptRows(rows []archive.Row) error {
	// A call that the volume has stalled outlives the snapshot, so this node's own rows are read before it.
	ownRows, err := x.readOwnerColumns(rows)
	if err != nil {
		return err
	}
	getRow := func(key txn.Key) (row.Row, error) {
		if stored, isOwn := ownRows[string(key)]; isOwn {
			return stored, nil
		}
		return x.subjectFinder.FindRow(key)
	}
	return x.job.callExportVolume(func() error {
		x.cipher.PrefetchSecrets(rows)
		bindings, err := x.bindRows(rows, getRow)
		for i := 0; i < len(rows) && err == nil; i++ {
			if x.graph.hasPersonalValues(x.region, &rows[i]) {
				err = x.cipher.EncryptRow(&rows[i], bindings[i])
			}
		}
		return err
	})
}

// readOwnerColumns returns, by key, the rows with an owner link that the subject links from rows lead to.
func (x *exportEncrypter) readOwnerColumns(rows []archive.Row) (_ map[string]row.Row, err error) {
	ownRows := map[string]row.Row{}
	for i := range rows {
		if !x.graph.hasPersonalValues(x.region, &rows[i]) {
			continue
		}
		for _, key := range x.graph.followSubjectLinks(rows[i].Key) {
			if _, isRead := ownRows[string(key)]; isRead || !slices.ContainsFunc(x.graph.listLinks(key.GetRelation()), isOwnerLink) {
				continue
			}
			if ownRows[string(key)], err = prependRow(&rows[i], x.readRowAtSeal)(key); err != nil {
				return nil, err
			}
		}
	}
	return ownRows, nil
}

// bindRows returns a binding for each of rows, with the holders that the registration has found for its subject keys.
func (x *exportEncrypter) bindRows(rows []archive.Row, getRow func(txn.Key) (row.Row, error)) ([]rowcipher.Binding, error) {
	bindings := make([]rowcipher.Binding, len(rows))
	var unregistered []holder.Target
	for i := range rows {
		if !x.graph.hasPersonalValues(x.region, &rows[i]) {
			continue
		}
		if i > 0 && bindings[i-1].Targets != nil && bytes.Equal(rows[i].Key.PartitionPrefix(), rows[i-1].Key.PartitionPrefix()) {
			bindings[i] = bindings[i-1]
			continue
		}
		subjectKeys, err := x.graph.followLinks(rows[i].Key, getRow)
		if err != nil {
			return nil, err
		}
		for _, subjectKey := range subjectKeys {
			t := x.catalog.GetTable(subjectKey.GetRelation())
			subject := holder.Subject{Table: holder.Table(t.GetIdentity()), Key: string(subjectKey.PartitionValue())}
			key, isRegistered, err := x.keyring.FindKey(subject)
			if err != nil {
				return nil, err
			} else if !isRegistered {
				// A foreign key with another NULL column may name an owner that has no row.
				key.Target = newZeroTarget(x.catalog.GetHolderSource(t), subject)
				unregistered = append(unregistered, key.Target)
			}
			bindings[i].Targets = append(bindings[i].Targets, key.Target)
		}
	}
	if unregistered == nil {
		return bindings, nil
	}
	x.resetKeyrings(x)
	return bindings, x.repository.RegisterTargets(x.ledgerEntry, unregistered)
}
