package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

func newProofCommand() *cobra.Command {
	return newGroup("proof", "Export and verify proofs of opened rounds", newProofExportCommand(), newProofVerifyCommand(), newSubmitAnchorsCommand())
}

func newProofExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "export FIRST [LAST]", Short: "Write the proofs of a round or a range of rounds as JSON", Args: cobra.MaximumNArgs(2),
		Long:    "FIRST and LAST are N, +N, latest or RFC 3339 times. N-M is short for N M.",
		Example: "  tuvalo proof export 100 latest --network network.json --output proofs.json",
	}
	selectRound := addAtFlag(command)
	outputPath := command.Flags().StringP("output", "o", "", "write to `FILE` instead of standard output")
	allSigners := command.Flags().Bool("all-signers", false, "add the attestations that arrived after the proof was complete")
	return attachSession(command, sessionFlags{savesEvidence: true}, func(s *session, arguments []string) error {
		if len(arguments) == 1 && !strings.Contains(arguments[0], ":") {
			arguments = strings.SplitN(arguments[0], "-", 2)
		}
		selected, err := selectRound(arguments)
		if err != nil {
			return err
		}
		var rounds proof.Range
		if rounds.First, err = s.resolveRound(selected); err != nil {
			return err
		}
		if rounds.Last = rounds.First; len(arguments) == 2 {
			if rounds.Last, err = s.resolveRound(arguments[1]); err != nil {
				return err
			}
		}
		if rounds.Last < rounds.First {
			return fmt.Errorf("the last round %d is before the first round %d", rounds.Last, rounds.First)
		}
		s.announceWait(rounds.Last)
		// A long range takes any time, so without --timeout only a stall ends the export.
		ctx, cancel := context.WithCancelCause(s.ctx)
		defer cancel(nil)
		stall := time.AfterFunc(max(s.getWaitLimit(rounds.First), s.timeout), func() { cancel(fmt.Errorf("timeout: no proof within %s", dueTimeout)) })
		defer stall.Stop()
		reportProgress := newProgressReporter(command, "exported")
		options := client.ExportOptions{AllSigners: *allSigners, Report: func(exportedCount uint64) {
			stall.Reset(max(s.getWaitLimit(rounds.First+network.Round(exportedCount)), s.timeout))
			reportProgress(exportedCount, rounds.GetCount())
		}}
		var changed roundset.Set
		options.ReportChanged = func(round network.Round) { changed = changed.Union(roundset.New(round, round)) }
		err = s.writeEvidence(*outputPath, publicPermissions, func(output io.Writer) error {
			return s.client.ExportProofs(ctx, output, rounds, options)
		})
		if err == nil && len(changed) > 0 {
			printNote(command, "warning: the gateways may have lost attestations of %d rounds between %d and %d, "+
				"so earlier proofs of those may have other signers; both are valid", changed.Count(), changed[0].First, changed.GetHighest())
		}
		return err
	})
}

func newProofVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "verify FILE", Short: "Verify exported proofs offline, and print who signed and when each round opened", Args: cobra.ExactArgs(1),
		Long: "Needs only the network file. The file as a whole is valid only if the exit status is 0.",
	}
	loadChain := addVerifierFlags(command)
	quiet := command.Flags().BoolP("quiet", "q", false, "print only progress and the summary")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		chain, err := loadChain()
		if err != nil {
			return err
		}
		input, err := openInput(command, arguments[0])
		if err != nil {
			return err
		}
		defer input.Close()
		reportProgress := newProgressReporter(command, "verified")
		rounds, err := proof.VerifyMarketFile(command.Context(), chain, input, func(opening *proof.Opening, progress proof.Progress) error {
			if reportProgress(progress.VerifiedCount, progress.TotalCount); *quiet {
				return nil
			}
			return printResult(command, opening, "round %d  epoch %d  due %s  opened by %s (+%s)  %s\n  signed by %d keypers: %s",
				opening.Round, opening.Epoch, formatTime(opening.TriggerTime), formatTime(opening.OpenedAt), opening.OpenedAt.Sub(opening.TriggerTime),
				describeDetails(proof.Finding{AnchorStatus: opening.AnchorStatus, MayBeIncomplete: opening.MayBeIncomplete, LostAnchor: opening.LostAnchor}),
				len(opening.Signers)+len(opening.LaterSigners), strings.Join(append(opening.Signers, opening.LaterSigners...), " "))
		})
		if err == nil && rounds.GetCount() == 0 {
			err = errors.New("no rounds")
		}
		if err != nil {
			return fmt.Errorf("proof file %s: %w", arguments[0], err)
		}
		if !isJSON(command) || *quiet {
			return printResult(command, rounds, "valid: rounds %d to %d of network %s", rounds.First, rounds.Last, chain.ID)
		}
		return nil
	}
	return command
}
