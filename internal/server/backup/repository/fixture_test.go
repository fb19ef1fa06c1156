package repository

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/txn"
)

var (
	riders     = holder.Table{OriginalID: 100}
	wholeStore = Share{Count: 1}
)

// newTarget returns the holder number holderNumber of the rider with key.
func newTarget(key int64, holderNumber uint64) holder.Target {
	return holder.Target{Holder: holder.ID{Table: riders, Generation: holderNumber, Key: string(txn.Key{}.AppendInt(key))}, Table: riders}
}

// singleTableCluster relates no table to another.
type singleTableCluster struct{}

func (singleTableCluster) ListRelatedSubjects(request holder.Request, _ []Backup) []holder.Subject {
	return []holder.Subject{request.Subject}
}

func newCommit(last holder.Target, time txn.Time) Commit {
	position := txn.Position{Time: time}
	return Commit{
		ID: fmt.Sprint(last, time), Position: position, InsertedBy: position,
		Request: holder.Request{Subject: last.GetSubject(), Last: last, Erased: []holder.Target{last}},
	}
}

func eraseTarget(r *Repository, target holder.Target, time txn.Time) error {
	outcomes, err := r.RecordErasures(singleTableCluster{}, []Commit{newCommit(target, time)})
	if err == nil && (!outcomes[0].IsRecorded || outcomes[0].Undecided != nil) {
		err = fmt.Errorf("the erasure has the outcome %+v", outcomes[0])
	}
	return err
}

func startBackup(r *Repository, name string, time txn.Time) (Backup, error) {
	if err := r.Claim(); err != nil {
		return Backup{}, err
	} else if err := r.CreateBackup(name, name); err != nil {
		return Backup{}, err
	}
	return r.StartBackup(name, txn.Seal{Time: time}, nil)
}

// takeBackup uses name as the ID too.
func takeBackup(r *Repository, name string, time txn.Time, targets ...holder.Target) error {
	b, err := startBackup(r, name, time)
	if err != nil {
		return err
	} else if err := r.RegisterTargets(b, targets); err != nil {
		return err
	} else if err := r.MarkRegistered(name); err != nil {
		return err
	}
	return r.CompleteBackup(name)
}

func readKey(r *Repository, backupID string, target holder.Target) (Key, error) {
	if err := r.Refresh(); err != nil {
		return Key{}, err
	}
	return r.NewKeyring(r.FindBackup(backupID)).GetKey(target)
}

func requireKey(t *testing.T, r *Repository, backupID string, target holder.Target) Key {
	t.Helper()
	key, err := readKey(r, backupID, target)
	require.NoError(t, err)
	return key
}

// volumePair is the two copies of a repository.
type volumePair [2]memoryVolume

// startProcess returns a Repository that has read nothing yet.
func (p *volumePair) startProcess(clusterID string, beforeStep func(step string) error) *Repository {
	return New(memoryStore{&p[0], beforeStep}, memoryStore{&p[1], beforeStep}, clusterID)
}

func (p *volumePair) containsSecret(secret Secret) bool {
	return p[0].containsSecret(secret) || p[1].containsSecret(secret)
}
