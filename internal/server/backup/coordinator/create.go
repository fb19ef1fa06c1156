package coordinator

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
)

const overflowTimeout = 10 * time.Minute

// BackupOptions are the choices of a backup.
type BackupOptions struct {
	// MaxRowsPerSecond limits each node, unless it is 0.
	MaxRowsPerSecond int
	// IsContinuous makes the nodes add the later changes to the backup, until it is deleted.
	IsContinuous bool
}

// CreateBackup takes the backup name with one zone of each region. After an error it deletes what it has written, as far as it can.
func (c *Cluster) CreateBackup(ctx context.Context, name string, options BackupOptions) (Backup, error) {
	if err := archive.ValidateName(name); err != nil {
		return Backup{}, err
	}
	return c.retryOverflows(ctx, func() (Backup, error) { return c.tryBackup(ctx, name, options) })
}

// retryOverflows repeats attempt while a large erasure or update makes it fail. None starts after overflowTimeout.
func (c *Cluster) retryOverflows(ctx context.Context, attempt func() (Backup, error)) (Backup, error) {
	for deadline := time.Now().Add(overflowTimeout); ; {
		created, err := attempt()
		if !backup.IsChangeOverflow(err) || time.Now().After(deadline) || !clock.SleepUnlessDone(ctx, maxRetryInterval) {
			return created, err
		} else if c.Progress != nil {
			fmt.Fprintln(c.Progress, "too many rows have changed during the start of the backup, so it starts again")
		}
	}
}

func (c *Cluster) tryBackup(ctx context.Context, name string, options BackupOptions) (Backup, error) {
	zones, err := c.connectToRegions(ctx, connectToZone)
	if err != nil {
		return Backup{}, err
	}
	defer slices.Concat(zones...).close()
	var leaders clientSet
	for _, zone := range zones {
		leaders = append(leaders, zone[0])
	}
	existing, err := listBackups(ctx, leaders)
	if err != nil {
		return Backup{}, err
	} else if _, err := existing.findBackup(name); err == nil {
		return Backup{}, fmt.Errorf("backup %q already exists", name)
	}
	for _, region := range existing {
		// Creating the directory anew would hide that a volume with earlier backups is not mounted.
		if region.DirectoryError != "" && len(region.Registered) > 0 {
			return Backup{}, fmt.Errorf("region %s cannot reach the earlier backups: %s", region.Region, region.DirectoryError)
		}
	}
	request := backup.Request{Name: name, ID: rand.Text(), JobID: rand.Text(), CreatedAt: time.Now().UTC(), MaxRowsPerSecond: options.MaxRowsPerSecond, IsContinuous: options.IsContinuous}
	if err := existing.unregisterDeleted(ctx, leaders); err != nil {
		return Backup{}, err
	}
	// The directories come first: a registered backup without one holds back the purge.
	if _, err := leaders.runExclusiveCommand(ctx, backup.Create, request); err != nil {
		return Backup{}, errors.Join(err, c.deleteOwnBackup(ctx, request, false))
	}
	if err := c.writeBackup(ctx, zones, leaders, request); err != nil {
		return Backup{}, errors.Join(err, c.deleteOwnBackup(ctx, request, true))
	}
	if existing, err = listBackups(ctx, leaders); err != nil {
		return Backup{}, err
	}
	return existing.findBackup(name)
}

func (c *Cluster) writeBackup(ctx context.Context, zones []clientSet, leaders clientSet, request backup.Request) error {
	registered, err := leaders[0].runCommand(context.WithoutCancel(ctx), backup.Register, request)
	if err != nil {
		// The registration must not commit after the caller has deleted the backup.
		time.Sleep(txn.MaxRecordLifetime)
		return err
	}
	request.Token = registered.Token
	writers := slices.Concat(zones...)
	if request.Seal, err = startExports(ctx, zones, request); err == nil {
		_, err = writers.runCommand(ctx, backup.SetSeal, request)
	}
	if err != nil {
		writers.cancelJobs(ctx, request)
		return err
	}
	responses, err := c.pollJobs(ctx, writers, request, "registering subjects", func(response backup.Response) bool { return response.IsRegistered })
	if err != nil {
		return err
	}
	if err := sendSegments(zones, responses, request, func(zone clientSet, request backup.Request) error {
		_, err := zone.runCommand(ctx, backup.WriteRows, request)
		return err
	}); err != nil {
		writers.cancelJobs(ctx, request)
		return err
	}
	if responses, err = c.awaitJobs(ctx, writers, request, "writing"); err != nil {
		return err
	}
	return sendSegments(zones, responses, request, func(zone clientSet, request backup.Request) error {
		_, err := zone[0].runCommand(ctx, backup.Complete, request)
		return err
	})
}

// sendSegments calls send for each of zones, with the segments and buckets of its nodes. responses has an element for each node.
func sendSegments(zones []clientSet, responses []backup.Response, request backup.Request, send func(clientSet, backup.Request) error) error {
	for _, zone := range zones {
		request.Segments, request.PartBuckets = nil, nil
		for _, response := range responses[:len(zone)] {
			request.Segments, request.PartBuckets = append(request.Segments, response.Segments...), append(request.PartBuckets, response.PartBuckets...)
		}
		if slices.ContainsFunc(responses[:len(zone)], func(response backup.Response) bool { return response.PartBuckets == nil }) {
			request.PartBuckets = nil
		}
		if err := send(zone, request); err != nil {
			return err
		}
		responses = responses[len(zone):]
	}
	return nil
}

// startExports returns the lowest seal at which every node can write its rows.
func startExports(ctx context.Context, zones []clientSet, request backup.Request) (seal txn.Seal, err error) {
	responses, err := slices.Concat(zones...).runExclusiveCommand(ctx, backup.Export, request)
	for _, response := range responses {
		seal = txn.MaxSeal(seal, response.Seal)
	}
	for i := 0; i < len(zones) && err == nil; i++ {
		if !hasAllParts(responses[:len(zones[i])]) {
			err = fmt.Errorf("rows are moving between the nodes of zone %q; take the backup afterwards", zones[i][0].Zone)
		}
		responses = responses[len(zones[i]):]
	}
	return seal, err
}
