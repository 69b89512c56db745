// Command tuvalo-bench runs load and faults against a Tuvalo network and checks
// every promise. docs/reference/scenarios.md is its manual.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/internal/cli"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultnode"
)

func main() {
	root := &cobra.Command{Use: "tuvalo-bench", Short: "Run load and faults against a Tuvalo network"}
	root.AddCommand(newRunCommand(), newGenerateCommand())
	for _, command := range append(cli.NewNodeCommands(faultnode.Run), cli.NewOpenerCommand()) {
		command.Hidden = true
		root.AddCommand(command)
	}
	os.Exit(cli.Execute(root))
}
