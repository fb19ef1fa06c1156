package storage

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/storage/lsm"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// openRows returns the row store and the number of its newest checkpoint. If it fails on damage, it has deleted no table.
func openRows(options lsm.Options, personalPath string) (rows *lsm.Store, checkpointNumber uint64, err error) {
	if !options.IsReadOnly {
		if err := checkManifest(options, personalPath); err != nil {
			return nil, 0, err
		}
	}
	if rows, err = lsm.Open(options, rowsFormatVersion); err != nil {
		return nil, 0, err
	}
	encodedNumber, err := rows.GetRecord(numberRecord)
	if encodedNumber != nil && err == nil {
		reader := codec.NewReader(encodedNumber)
		checkpointNumber, err = reader.GetFixed64(), reader.Finish()
	}
	if err != nil {
		return nil, 0, fmt.Errorf("record %q in %s: %w", numberRecord, options.Directory, errors.Join(err, rows.Close()))
	}
	return rows, checkpointNumber, nil
}

// checkManifest fails unless the manifest of the row store reaches the checkpoint in the personal store's stamp.
func checkManifest(options lsm.Options, personalPath string) error {
	tableCount, err := lsm.CountTables(options)
	if tableCount == 0 || err != nil {
		return err
	}
	options.IsReadOnly = true
	rows, checkpointNumber, err := openRows(options, personalPath)
	if err != nil {
		return err
	}
	err = personal.CheckStamp(options.FS, personalPath, checkpointNumber)
	// The first Open commits the table with the format version, and then creates the stamp.
	if errors.Is(err, fs.ErrNotExist) && checkpointNumber == 0 && tableCount == 1 {
		err = nil
	}
	if err = errors.Join(err, rows.Close()); err != nil {
		return fmt.Errorf("compare %s with %s: %w", options.Directory, personalPath, err)
	}
	return nil
}
