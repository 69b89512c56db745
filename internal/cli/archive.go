package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/client/archive"
	"github.com/tuvalo-exchange/tuvalo/client/evidence"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func newArchiveCommand() *cobra.Command {
	return newGroup("archive", "Keep every bid with its evidence for years, and verify and query those records",
		newArchiveRunCommand(), newArchiveVerifyCommand(), newArchiveQueryCommand(), newArchiveExportCommand())
}

// storeFlags are those of every command of the group.
type storeFlags struct {
	location    string
	ignoresHead bool
	signers     []string
}

func (f *storeFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.location, "store", "", "the archive's `URL`: file:///DIRECTORY, or s3://BUCKET/PREFIX with the optional parameters endpoint and region")
	command.Flags().BoolVar(&f.ignoresHead, "ignore-head", false, "take the last file in the store for the archive's last, if head.json or the files that it counts are lost")
	command.Flags().StringArrayVar(&f.signers, "signer", nil, "accept only what the credential with this `NAME` or ID, or \"root\", has signed (repeatable; default: any with the scope write-archive)")
	requireFlags(command, "store")
}

func (f *storeFlags) openArchive(ctx context.Context, store archive.Store, chain *network.Chain, options archive.Options) (*archive.Archive, error) {
	options.IgnoresHead, options.Signers = f.ignoresHead, f.signers
	opened, err := archive.Open(ctx, store, chain, options)
	if errors.Is(err, credential.ErrUnknownIssuer) {
		err = fmt.Errorf(`%w; if the root key was replaced, give --rosters, or start "archive run", which adds the rosters to the head`, err)
	} else if errors.Is(err, archive.ErrNoHead) || errors.Is(err, archive.ErrTruncated) {
		err = fmt.Errorf("%w; restore it, or give --ignore-head", err)
	} else if errors.Is(err, archive.ErrDamaged) {
		err = fmt.Errorf(`%w; restore it, or move it out of the store and give --ignore-head, with which "archive run" archives its rounds again`, err)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.location, err)
	}
	return opened, nil
}

// attachArchive adds the flags of a command that reads an archive, and contacts no node.
func attachArchive(command *cobra.Command, run func(*archive.Archive, *network.Chain, []string) error) *cobra.Command {
	var flags storeFlags
	flags.addFlags(command)
	loadChain := addVerifierFlags(command)
	identityPaths := command.Flags().StringArray("identity", nil, "decrypt with the age identities in `FILE` (repeatable)")
	command.Flags().Bool("accept-incomplete", false, "succeed although rounds or auctions are marked as incomplete, lost or outside the archive")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		chain, chainErr := loadChain()
		identities, identityErr := loadIdentities(*identityPaths)
		store, storeErr := archive.OpenStore(flags.location)
		if err := errors.Join(chainErr, identityErr, storeErr); err != nil {
			return err
		}
		through, err := readRoundFlag(command, chain.Genesis, "through")
		if err != nil {
			return err
		}
		opened, err := flags.openArchive(command.Context(), store, chain, archive.Options{Identities: identities, Through: through})
		if err == nil {
			if first, next := opened.GetRounds(); through != 0 && (through >= next || through < first) {
				return fmt.Errorf("the archive lacks round %d: it has %s", through, describeArchivedRounds(chain.Genesis, first, next))
			}
			err = run(opened, chain, arguments)
			flags.warnOfImpliedScopes(command, opened)
		}
		if errors.Is(err, archive.ErrUnauthorizedSigner) {
			err = fmt.Errorf("%w; if that was the archiver's credential, give its ID and each other signer as --signer", err)
		}
		if errors.Is(err, archive.ErrEncrypted) {
			err = fmt.Errorf("%w; give --identity", err)
		}
		return err
	}
	return command
}

// warnOfImpliedScopes names the signers that any reader of the bids could have been.
func (f *storeFlags) warnOfImpliedScopes(command *cobra.Command, opened *archive.Archive) {
	for _, signer := range opened.ListSigners() {
		if signer.HasImpliedScopes && len(f.signers) == 0 {
			printNote(command, "warning: the signer %q with ID %s predates the scope write-archive, and may be any reader's credential; give --signer with the archiver's name",
				signer.Name, signer.ID)
		}
	}
}

// splitGaps returns the gaps of an *archive.GapError, and any other error.
func splitGaps(err error) ([]archive.Gap, error) {
	if incomplete, hasGaps := errors.AsType[*archive.GapError](err); hasGaps {
		return incomplete.Gaps, nil
	}
	return nil, err
}

// reportGaps names each gap, and fails if there is one that --accept-incomplete has not accepted.
func reportGaps(command *cobra.Command, genesis *network.Genesis, gaps []archive.Gap) error {
	var advice string
	for _, gap := range gaps {
		printNote(command, "warning: %s (due from %s to %s)", gap, formatTime(genesis.GetTriggerTime(gap.FirstRound)), formatTime(genesis.GetTriggerTime(gap.LastRound)))
		if gap.Reason == archive.GapNotArchived {
			advice = "the range exceeds the archive, the store was set back or its archiver has stopped, so check --from and --to, or "
		}
	}
	if isAccepted, _ := command.Flags().GetBool("accept-incomplete"); isAccepted || len(gaps) == 0 {
		return nil
	}
	return fmt.Errorf("the result is complete except for the %d gaps above; %sgive --accept-incomplete to accept them", len(gaps), advice)
}

func loadIdentities(paths []string) (identities []age.Identity, _ error) {
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, fmt.Errorf("--identity: %w", err)
		}
		parsed, err := age.ParseIdentities(file)
		if file.Close(); err != nil {
			return nil, fmt.Errorf("--identity %s: %w; expected the unencrypted file that age-keygen writes, with a line AGE-SECRET-KEY-... and no spaces around it", path, err)
		}
		identities = append(identities, parsed...)
	}
	return identities, nil
}

// addTimeRangeFlags adds --from, --to and --through. The result returns the rounds whose trigger times are in that range.
func addTimeRangeFlags(command *cobra.Command) func(*network.Genesis) (archive.Range, error) {
	command.Flags().String("from", "", "only rounds that are due at or after this `TIME`: RFC 3339, a date in UTC, or a round")
	command.Flags().String("to", "", "only rounds that are due before this `TIME`")
	command.Flags().String("through", "", "fail unless the archive has the first round that is not due before this `TIME` (default without --to: the time of two files ago, at least 10m)")
	return func(genesis *network.Genesis) (archive.Range, error) {
		first, firstErr := readRoundFlag(command, genesis, "from")
		end, endErr := readRoundFlag(command, genesis, "to")
		if err := errors.Join(firstErr, endErr); err != nil {
			return archive.Range{}, err
		} else if end != 0 && end < first {
			return archive.Range{}, errors.New("--to is before --from")
		}
		return archive.Range{First: first, End: end}, nil
	}
}

// readRoundFlag returns 0 if the flag is not given.
func readRoundFlag(command *cobra.Command, genesis *network.Genesis, name string) (network.Round, error) {
	if !command.Flags().Changed(name) {
		return 0, nil
	}
	round, err := parseOfflineRound(genesis, command.Flag(name).Value.String())
	if err != nil {
		return 0, fmt.Errorf("--%s: %w", name, err)
	}
	return round, nil
}

// parseOfflineRound returns the round with the number text, or the first that is not due before that date or time.
func parseOfflineRound(genesis *network.Genesis, text string) (network.Round, error) {
	selector, err := parseRoundSelector(text)
	if date, dateErr := time.Parse(time.DateOnly, text); dateErr == nil {
		selector, err = roundSelector{instant: &date}, nil
	}
	switch {
	case err != nil || selector.dependsOnNow():
		return 0, fmt.Errorf("%.80q is not a time like 2030-01-31T14:00:00Z, a date like 2030-01-31, or a round's number", text)
	case selector.instant != nil:
		return genesis.GetDueRound(selector.instant.Add(-time.Nanosecond)) + 1, nil
	}
	return network.Round(selector.number), genesis.CheckRound(network.Round(selector.number))
}

func newArchiveVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "verify", Short: "Check offline that an archive has no gap or change, and audit its rounds", Args: cobra.NoArgs,
		Long: "Audits every round as \"round audit\" does, and checks the indexes that a query uses. It fails if a round or auction of the range\n" +
			"is marked as incomplete, lost or not archived. Without --to or --through, the range reaches to about 10 minutes ago.",
		Example: "  tuvalo archive verify --store file:///srv/archive --identity archive.age --through 2030-02-01 --network network.json",
	}
	readRange := addTimeRangeFlags(command)
	skipsBids := command.Flags().Bool("files-only", false, "check only that the files are all those that \"archive run\" wrote, which needs no --identity")
	return attachArchive(command, func(opened *archive.Archive, chain *network.Chain, _ []string) error {
		rounds, err := readRange(chain.Genesis)
		if err != nil {
			return err
		}
		report, err := opened.Verify(command.Context(), archive.VerifyOptions{Rounds: rounds, SkipsBids: *skipsBids})
		if _, err := splitGaps(err); err != nil {
			return err
		} else if first, next := opened.GetRounds(); report.FileCount == 0 {
			return fmt.Errorf("found no file to verify: the archive has %s", describeArchivedRounds(chain.Genesis, first, next))
		}
		audit := "the bids were not audited"
		if report.UnanchoredRoundCount != nil {
			audit = fmt.Sprintf("%d rounds are not anchored, and %d undecided", *report.UnanchoredRoundCount, *report.UndecidedRoundCount)
		}
		verdict := "valid"
		if len(report.Gaps) > 0 {
			verdict = fmt.Sprintf("valid, but with %d gaps", len(report.Gaps))
		}
		if len(report.Substitutes) > 0 {
			printNote(command, "the runs of files that end with %d were lost and written again, which has changed the hash", report.Substitutes)
		}
		err = printResult(command, report, "%s: %d files with %d bids and %d auctions in %s\n%d rounds may be incomplete, and %s\nthe signers are %q, and the last file's hash is %s",
			verdict, report.FileCount, report.BidCount, report.AuctionCount, describeArchivedRounds(chain.Genesis, report.FirstRound, report.LastRound+1),
			report.IncompleteRoundCount, audit, report.Signers, report.LastFileHash)
		return errors.Join(err, reportGaps(command, chain.Genesis, report.Gaps))
	})
}

func describeArchivedRounds(genesis *network.Genesis, first, next network.Round) string {
	if first == next {
		return "no round yet"
	}
	return fmt.Sprintf("rounds %d to %d, due from %s to %s", first, next-1, formatTime(genesis.GetTriggerTime(first)), formatTime(genesis.GetTriggerTime(next-1)))
}

func newArchiveExportCommand() *cobra.Command {
	command := &cobra.Command{Use: "export N|TIME", Short: "Write an archived round or auction as \"round export\" or \"auction export\" does", Args: cobra.MaximumNArgs(1)}
	auctionName := command.Flags().String("auction", "", "write the auction `NAME` instead of a round or, if that was cancelled or lost, its history")
	outputPath := command.Flags().StringP("output", "o", "", "write to `FILE` instead of standard output")
	return attachArchive(command, func(opened *archive.Archive, chain *network.Chain, arguments []string) error {
		write := func(output io.Writer) error { return opened.ExportAuction(command.Context(), output, *auctionName) }
		if (*auctionName != "") == (len(arguments) > 0) {
			return errors.New("give either a round or --auction NAME")
		} else if len(arguments) > 0 {
			round, err := parseOfflineRound(chain.Genesis, arguments[0])
			if err != nil {
				return err
			}
			write = func(output io.Writer) error { return opened.ExportRound(command.Context(), output, round) }
		}
		writeAccepted := func(output io.Writer) error {
			gaps, err := splitGaps(write(output))
			return errors.Join(err, reportGaps(command, chain.Genesis, gaps))
		}
		if *outputPath == "" {
			return writeAccepted(command.OutOrStdout())
		}
		return evidence.SaveFile(command.Context(), chain, *outputPath, evidence.ExportPermissions, writeAccepted)
	})
}
