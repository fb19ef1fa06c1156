package main

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/domicile-db/domicile/internal/tools/audit"
)

// scanOptions holds the flags of 'domicile audit scan'.
type scanOptions struct {
	canaries, hexCanaries, canaryFiles, controls []string
}

func newAuditCommand() *cobra.Command {
	var options scanOptions
	scan := &cobra.Command{
		Use:   "scan --canary TEXT --control TEXT PATH...",
		Short: "Search data directories, logs and link captures for values that must not be there",
		Long: "Search every file at or below each PATH for the canaries, decoding each format and compression that Domicile writes.\n" +
			"It decrypts personal files with the keys below each PATH, and with those of the nodes that run on this machine.\n" +
			"It exits 1 if it finds a canary, does not find a control, or cannot read or decrypt a file. It names canaries by number, never by value.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			return runScan(command.OutOrStdout(), options, paths)
		},
	}
	flags := scan.Flags()
	flags.StringArrayVar(&options.canaries, "canary", nil, "text that no file may hold (repeatable)")
	flags.StringArrayVar(&options.hexCanaries, "canary-hex", nil, "bytes, in hexadecimal, that no file may hold (repeatable)")
	flags.StringArrayVar(&options.canaryFiles, "canary-file", nil, "a file outside PATH with one canary on each line (repeatable)")
	flags.StringArrayVar(&options.controls, "control", nil, "text that some file must hold, which shows that the scan works (repeatable)")
	command := &cobra.Command{Use: "audit", Short: "Verify what a node's files hold", Args: requireArguments(0, 0)}
	command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	command.AddCommand(scan)
	return command
}

// listCanaries returns the canaries, and a name for each that does not disclose it.
func (o scanOptions) listCanaries() (canaries, names []string, err error) {
	add := func(canary, format string, arguments ...any) {
		canaries, names = append(canaries, canary), append(names, fmt.Sprintf(format, arguments...))
	}
	for i, canary := range o.canaries {
		add(canary, "--canary %d", i+1)
	}
	for i, text := range o.hexCanaries {
		canary, err := hex.DecodeString(text)
		if err != nil {
			return nil, nil, fmt.Errorf("--canary-hex %d is not an even number of hexadecimal digits", i+1)
		}
		add(string(canary), "--canary-hex %d", i+1)
	}
	for _, path := range o.canaryFiles {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, nil, fmt.Errorf("--canary-file: %w", err)
		}
		for i, line := range strings.Split(string(data), "\n") {
			if line = strings.TrimSuffix(line, "\r"); line != "" {
				add(line, "line %d of %s", i+1, path)
			}
		}
	}
	return canaries, names, nil
}

func runScan(output io.Writer, options scanOptions, paths []string) error {
	canaries, names, err := options.listCanaries()
	switch {
	case err != nil:
		return err
	case len(canaries) == 0:
		return errors.New("found no canary, expected --canary, --canary-hex or --canary-file")
	case len(options.controls) == 0:
		return errors.New("--control is required: name a value that the files do hold, or finding nothing proves nothing")
	}
	result, err := audit.Scan(paths, slices.Concat(canaries, options.controls))
	if result.Paths == nil {
		return err
	}
	leakCount := 0
	for i, name := range names {
		for _, path := range result.Paths[i] {
			fmt.Fprintf(output, "%s: found in %s\n", name, path)
		}
		leakCount += min(len(result.Paths[i]), 1)
	}
	fmt.Fprintf(output, "searched %d files, %d bytes: found %d of %d canaries\n", result.FileCount, result.ByteCount, leakCount, len(canaries))
	if result.DecryptedFileCount+result.DestroyedKeyFileCount+len(result.MissingKeyPaths) > 0 {
		fmt.Fprintf(output, "encrypted files: %d decrypted, %d with a destroyed key, %d without a key\n",
			result.DecryptedFileCount, result.DestroyedKeyFileCount, len(result.MissingKeyPaths))
	}
	if leakCount > 0 {
		err = errors.Join(err, fmt.Errorf("the files hold %d canaries", leakCount))
	}
	for i, found := range result.Paths[len(canaries):] {
		if len(found) == 0 {
			err = errors.Join(err, fmt.Errorf("the scan is not valid: no file holds --control %d", i+1))
		}
	}
	return err
}
