package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/domicile-db/domicile/internal/tools/csvimport"
)

const maxImportJobCount = 64

func newImportCommand() *cobra.Command {
	var options csvimport.Options
	var url, delimiter string
	command := &cobra.Command{
		Use:   "import --url URL --table TABLE FILE",
		Short: "Load a CSV file of any size into a table",
		Long: "Validate FILE, and load it in transactions of up to 2,000 rows. After an interruption, repeat the command:\n" +
			"it sends only what has not committed. The table domicile_imports records the progress.",
		Args: requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if delimiter == `\t` {
				delimiter = "\t"
			}
			switch {
			case options.Table == "":
				return addUsageHint(command, errors.New("--table is required"))
			case url == "" && os.Getenv("PGHOST") == "":
				return addUsageHint(command, errors.New("--url is required, unless PGHOST is set"))
			case options.JobCount < 1 || options.JobCount > maxImportJobCount:
				return fmt.Errorf("--jobs is %d, expected 1 to %d", options.JobCount, maxImportJobCount)
			case utf8.RuneCountInString(delimiter) > 1:
				return fmt.Errorf("--delimiter is %q, expected one character", delimiter)
			case delimiter != "":
				options.Delimiter = []rune(delimiter)[0]
			}
			// pgx would pass PGTZ to the server. Only url may name the zone of the file's timestamps.
			if err := os.Unsetenv("PGTZ"); err != nil {
				return err
			}
			if options.Connection, err = pgx.ParseConfig(url); err != nil {
				return fmt.Errorf("--url: %w", err)
			}
			return runImport(command.Context(), command.OutOrStdout(), arguments[0], options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&url, "url", "", "a gateway in the home of the file's personal values, such as postgres://domicile@127.0.0.1:6400/domicile")
	flags.StringVar(&options.Table, "table", "", "the table, as written in SQL")
	flags.StringVar(&options.Name, "name", "", "identifies the import when it is resumed (default: the file's base name)")
	flags.StringSliceVar(&options.Columns, "columns", nil, "the columns of a file that has no header")
	flags.StringVar(&options.Home, "home", "", "the home of all rows, if the file lacks the home column")
	flags.StringVar(&delimiter, "delimiter", "", `one character, or \t (default: the header's, of , ; \t and |)`)
	flags.StringVar(&options.NullText, "null", "", "the unquoted text that means NULL (default: an empty field)")
	flags.StringVar(&options.Encoding, "encoding", "", "the encoding of a file without a byte-order mark (default: UTF-8)")
	flags.IntVar(&options.JobCount, "jobs", 4, "concurrent transactions; with 1, rows commit in the file's order")
	flags.DurationVar(&options.RetryTimeout, "retry-timeout", time.Minute, "how long to retry while the cluster is unavailable or overloaded")
	return command
}

func runImport(ctx context.Context, output io.Writer, path string, options csvimport.Options) error {
	input, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = input.Close() }()
	if info, err := input.Stat(); err != nil || !info.Mode().IsRegular() {
		return errors.Join(err, fmt.Errorf("%s is not a regular file, which the import must read twice", path))
	}
	start := time.Now()
	options.FileName = filepath.Base(path)
	prepared, err := csvimport.Prepare(ctx, input, options)
	if err != nil {
		return fmt.Errorf("%s: %w (no row was sent)", path, err)
	}
	remainingRowCount := prepared.RowCount - prepared.CommittedRowCount
	if prepared.CommittedRowCount > 0 {
		fmt.Fprintf(output, "import %q had already committed %d of %d rows\n", prepared.Name, prepared.CommittedRowCount, prepared.RowCount)
	}
	bar := progressbar.NewOptions(max(remainingRowCount, 1), progressbar.OptionSetWriter(os.Stderr),
		progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))), progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionShowCount(), progressbar.OptionShowIts(), progressbar.OptionSetItsString("rows"), progressbar.OptionClearOnFinish())
	err = prepared.Run(ctx, func(rowCount int) { _ = bar.Add(rowCount) })
	_ = bar.Clear()
	if errors.Is(err, csvimport.ErrUnverifiedValues) {
		return fmt.Errorf("%s: %w", path, err)
	}
	if err != nil {
		return fmt.Errorf("%s: %w\nOther chunks may have committed. Repeat the command to resume; to omit a row, leave its line empty", path, err)
	}
	fmt.Fprintf(output, "imported %d rows into %s in %.1f s\n", remainingRowCount, options.Table, time.Since(start).Seconds())
	return nil
}
