package cli

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/auctionlog"
	"github.com/tuvalo-exchange/tuvalo/internal/node/founding"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/quorum"
	"github.com/tuvalo-exchange/tuvalo/internal/registry"
	"github.com/tuvalo-exchange/tuvalo/internal/registry/anchorstore"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keystore"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/overlayfs"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/roundlog"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/sharelog"
)

// storeVerifiers check every kind of store. An absent store has no damage.
var storeVerifiers = []func(*datadir.Directory) ([]datadir.Damage, error){
	datadir.Verify, roundlog.Verify, sharelog.Verify, keystore.Verify, quorum.Verify, replication.Verify, registry.Verify, gateway.Verify,
	func(directory *datadir.Directory) ([]datadir.Damage, error) {
		return datadir.VerifyFiles(directory, registrysync.Subdirectory)
	},
	func(directory *datadir.Directory) ([]datadir.Damage, error) {
		return datadir.VerifyFiles(directory, founding.Subdirectory)
	},
	func(directory *datadir.Directory) ([]datadir.Damage, error) {
		return datadir.VerifyFiles(directory, witness.Subdirectory)
	},
	anchorstore.Verify, auctionlog.Verify,
}

func newStoreCommand() *cobra.Command {
	verify := &cobra.Command{
		Use: "verify [DATA_DIRECTORY]", Short: "Check a stopped node's data directory and name what is damaged", Args: cobra.MaximumNArgs(1),
		Long: "Needs only read access. With --config it also runs the node, without a network, on a copy in memory, which checks\n" +
			"the keys, the certificate and the network file against the data. A started node repairs damage from its peers.",
	}
	configPath := verify.Flags().String("config", "", "take the data directory from this configuration `FILE`")
	verify.RunE = func(command *cobra.Command, arguments []string) error {
		if (*configPath != "") == (len(arguments) > 0) {
			return errors.New("give either a data directory or --config FILE")
		}
		if len(arguments) > 0 {
			return verifyStores(command, arguments[0], nil)
		}
		config, err := node.LoadConfig(*configPath)
		if err != nil {
			return err
		}
		return verifyStores(command, config.DataDirectory, &config)
	}
	return newGroup("store", "Inspect a stopped node's data", verify)
}

// verifyStores also simulates a start unless config is nil.
func verifyStores(command *cobra.Command, path string, config *node.Config) error {
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	overlay, err := overlayfs.New(absolutePath)
	if err != nil {
		return fmt.Errorf("open data directory %s: %w", path, err)
	}
	directory, err := datadir.OpenStopped(overlay, absolutePath)
	if err != nil {
		return err
	}
	defer directory.Close()
	damagedFiles := map[string]bool{}
	omitReported := func(damages []datadir.Damage, err error) ([]datadir.Damage, error) {
		return slices.DeleteFunc(damages, func(damage datadir.Damage) bool { return damagedFiles[damage.File] }), err
	}
	// This reads the directory itself, before any other verifier can change the copy.
	changes, changesErr := datadir.VerifyStopRecord(directory)
	verifiers := append(slices.Clip(storeVerifiers), func(*datadir.Directory) ([]datadir.Damage, error) {
		return omitReported(changes, changesErr)
	})
	if config != nil {
		config.DataDirectory = absolutePath
		// This comes last, because it repairs the copy.
		verifiers = append(verifiers, func(directory *datadir.Directory) ([]datadir.Damage, error) {
			return omitReported(simulateStart(command.Context(), directory.Role, *config, overlay))
		})
	}
	var damageCount int
	for _, verify := range verifiers {
		damages, err := verify(directory)
		if err := errors.Join(err, command.Context().Err()); err != nil {
			return err
		}
		for _, damage := range damages {
			damagedFiles[damage.File] = true
			if err := printResult(command, damage, "%s", damage); err != nil {
				return err
			}
		}
		damageCount += len(damages)
	}
	if damageCount > 0 {
		return fmt.Errorf("%s is damaged (%d findings); start the node to repair it from its peers", path, damageCount)
	}
	if config == nil && !isJSON(command) {
		printNote(command, "with --config instead of the directory, this also checks that the node would start")
	}
	return printResult(command, map[string]any{"data_dir": path, "role": directory.Role, "damage_count": 0}, "%s: the %s's data is intact", path, directory.Role)
}
