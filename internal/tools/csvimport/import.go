// Package csvimport loads a CSV file of any size into a table, in chunks that each commit exactly once
// however often the import is interrupted and repeated. docs/clients.md describes its behavior.
package csvimport

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"
)

// Options are the flags of 'domicile import'.
type Options struct {
	Connection *pgx.ConnConfig
	Table      string
	// Name identifies the import among those of Table. If it is "", FileName does.
	Name, FileName string
	// Columns is nil if the file has a header.
	Columns []string
	// Home is the home of all rows, for a file without the table's home column.
	Home string
	// Delimiter is 0 to infer it from the header.
	Delimiter          rune
	NullText, Encoding string
	JobCount           int
	RetryTimeout       time.Duration
}

// Import is a file that has passed validation.
type Import struct {
	// RowCount counts the file's rows, and CommittedRowCount those that earlier runs imported.
	RowCount, CommittedRowCount int
	// Name is the name in the ledger.
	Name string

	file               *file
	ledger             ledger
	digests, committed digestsByLine
}

// Prepare validates the whole of input, and finds the chunks that have committed. It sends no row.
func Prepare(ctx context.Context, input io.ReaderAt, options Options) (*Import, error) {
	s := &session{options: &options}
	defer s.disconnect()
	var t *target
	err := s.runWithRetries(ctx, func(ctx context.Context, connection *pgx.Conn) (err error) {
		t, err = loadTarget(ctx, connection, options.Table)
		return err
	})
	if err != nil {
		return nil, err
	}
	s.region = t.gatewayRegion
	p := &Import{Name: cmp.Or(options.Name, options.FileName), digests: digestsByLine{}}
	p.ledger = ledger{schema: t.schema, tableOID: t.oid, importName: p.Name}
	if p.file, err = openFile(input, &options, t); err != nil {
		return nil, err
	}
	if options.Name == "" && p.file.hasPersonalColumns() && !p.file.hasKeyColumns() {
		return nil, errors.New("--name is required, and must be new for each new file: this one has personal columns but not the primary key, " +
			"so its shared values do not distinguish it from another")
	}
	summaries, err := p.file.validate(ctx)
	if err != nil {
		return nil, err
	}
	for line, summary := range summaries {
		p.digests[line], p.RowCount = summary.digest, p.RowCount+summary.rowCount
	}
	if err := s.runWithRetries(ctx, p.ledger.createTable); err != nil {
		return nil, err
	}
	if err := s.runWithRetries(ctx, p.loadCommitted); err != nil {
		return nil, err
	}
	for line := range p.committed {
		p.CommittedRowCount += summaries[line].rowCount
	}
	return p, nil
}

func (p *Import) loadCommitted(ctx context.Context, connection *pgx.Conn) (err error) {
	p.committed, err = p.ledger.loadEntries(ctx, connection, p.digests, p.file.homes)
	return err
}

// Run sends the remaining chunks. It calls reportProgress, concurrently, with the row count of each one that commits.
func (p *Import) Run(ctx context.Context, reportProgress func(rowCount int)) error {
	if err := p.sendChunks(ctx, reportProgress); err != nil {
		return err
	}
	return p.verifySkippedChunks(ctx)
}

func (p *Import) sendChunks(ctx context.Context, reportProgress func(rowCount int)) error {
	group, ctx := errgroup.WithContext(ctx)
	chunks := make(chan *chunk)
	var remainingRowCount atomic.Int64
	remainingRowCount.Store(int64(p.RowCount - p.CommittedRowCount))
	for range p.file.options.JobCount {
		group.Go(func() error {
			s := &session{options: p.file.options, region: p.file.target.gatewayRegion}
			defer s.disconnect()
			for c := range chunks {
				if err := s.runWithRetries(ctx, func(ctx context.Context, connection *pgx.Conn) error { return p.sendChunk(ctx, connection, c) }); err != nil {
					return locateError(err, c)
				}
				remainingRowCount.Add(-int64(len(c.lines)))
				reportProgress(len(c.lines))
			}
			return nil
		})
	}
	group.Go(func() error {
		defer close(chunks)
		return p.file.readChunks(func(c *chunk) error {
			if line := c.lines[0]; c.digest != p.digests[line] {
				return fmt.Errorf("line %d: the file changed during the import", line)
			} else if p.committed[line] != "" {
				return nil
			}
			select {
			case chunks <- c:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	})
	if err := group.Wait(); err != nil {
		return err
	}
	if remainingRowCount.Load() != 0 {
		return errors.New("the file was truncated during the import")
	}
	return nil
}

// sendChunk returns nil once c has committed, through this call or an earlier one.
func (p *Import) sendChunk(ctx context.Context, connection *pgx.Conn, c *chunk) error {
	// With the INSERT last, the gateway sequences both statements as one transaction without a snapshot.
	t := p.file.target
	_, err := connection.PgConn().CopyFrom(ctx, bytes.NewReader(c.copyData), fmt.Sprintf("COPY %s (%s) FROM STDIN; %s",
		t.formatName(), formatColumnList(p.file.columns), p.ledger.formatInsert(c, t.formatIdentityTest())))
	if code := getCode(err); code == "" || slices.Contains(transientCodes, code) {
		return err
	}
	var isSameTable, hasCommitted bool
	lookupErr := connection.QueryRow(ctx, "SELECT "+t.formatIdentityTest()).Scan(&isSameTable)
	if lookupErr == nil && !isSameTable {
		return fmt.Errorf("table %s was truncated or replaced during the import, which must start again", t.formatName())
	}
	// A repeated chunk may violate a constraint of the table before that of the ledger.
	if lookupErr == nil {
		hasCommitted, lookupErr = p.ledger.hasEntry(ctx, connection, c)
	}
	if hasCommitted || slices.Contains(transientCodes, getCode(lookupErr)) || connection.IsClosed() {
		return lookupErr
	}
	return err
}

var copyRowDetail = regexp.MustCompile(`^COPY failed at row (\d+)\. ?`)

// locateError adds the line of the row that the server refused, or else the lines of c.
func locateError(err error, c *chunk) error {
	if pgError, isPgError := errors.AsType[*pgconn.PgError](err); isPgError {
		if match := copyRowDetail.FindStringSubmatch(pgError.Detail); match != nil {
			if row, _ := strconv.Atoi(match[1]); row >= 1 && row <= len(c.lines) {
				return fmt.Errorf("line %d: %w%s", c.lines[row-1], err, strings.TrimRight(" "+pgError.Detail[len(match[0]):], " "))
			}
		}
	}
	return fmt.Errorf("lines %d to %d: %w", c.lines[0], c.lines[len(c.lines)-1], err)
}
