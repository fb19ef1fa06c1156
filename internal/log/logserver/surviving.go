package logserver

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/feed"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

// BatchVisitor receives the batches of one copy of a stream, in order. Their sequences may have gaps.
type BatchVisitor = func(*txn.Batch, feed.EncodedBatch)

// ScanSurvivingCopies calls openCopy for each replica and spool in config.Directory, and passes its batches to the result. Like
// raftlog.ScanSurvivingLogs, it changes no file, and returns the paths of the damaged ones.
func ScanSurvivingCopies(config Config, withPersonal bool, openCopy func(txn.Stream) BatchVisitor) (damagedPaths []string, err error) {
	replicas := listReplicas(config.Topology, config.Self)
	storeConfig := buildStoreConfig(config, replicas)
	storeConfig.OmitsPersonal = !withPersonal
	damagedPaths, err = raftlog.ScanSurvivingLogs(storeConfig, func(log *raftlog.SurvivingLog) error {
		index := slices.IndexFunc(replicas, func(r *replica) bool { return r.id == log.Group })
		if index < 0 {
			return fmt.Errorf("the cluster file gives virtual node %d no replica of group %#x", config.Self, log.Group)
		}
		return batchlog.ScanSurvivingBatches(log, openCopy(replicas[index].stream))
	})
	for _, stream := range config.Topology.ListStreams() {
		err = errors.Join(err, scanSpool(&config, stream, openCopy))
	}
	return damagedPaths, err
}

func getSpoolPath(config *Config, stream txn.Stream) string {
	return config.FS.PathJoin(config.Directory, raftlog.PublicDirectory, fmt.Sprintf("%d-%d.spool", stream.Home, stream.Partition))
}

func scanSpool(config *Config, stream txn.Stream, openCopy func(txn.Stream) BatchVisitor) (err error) {
	file := spoolFile{fs: config.FS, path: getSpoolPath(config, stream)}
	if file.handle, err = config.FS.Open(file.path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.closeHandle()) }()
	if err := file.loadBatches(); err != nil {
		return err
	}
	batches, err := file.ReadBatches(file.GetSourceState().FirstSequence, math.MaxInt)
	visit := openCopy(stream)
	for _, encoded := range batches {
		batch, _ := txn.DecodeBatch(encoded.Public) // loadBatches has decoded it
		visit(&batch, encoded)
	}
	return err
}
