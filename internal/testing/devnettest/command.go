package devnettest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"

	"github.com/tuvalo-exchange/tuvalo/internal/cli"
)

// NewCommand returns the tuvalo command as a child process. The test's package must use Main.
func NewCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	executable, _ := os.Executable() // An empty path fails when the command starts.
	return exec.CommandContext(ctx, executable, arguments...)
}

// RunCommand gives input to command and returns its standard output. Its error includes the standard error.
func RunCommand(command *exec.Cmd, input string) ([]byte, error) {
	var errorOutput bytes.Buffer
	command.Stdin, command.Stderr = strings.NewReader(input), &errorOutput
	output, err := command.Output()
	if err != nil {
		// The arguments are left out, so that they cannot satisfy an assertion on the message.
		err = fmt.Errorf("%w: %s", err, &errorOutput)
	}
	return output, err
}

// RunCommandInProcess runs the tuvalo command in the test's process.
func RunCommandInProcess(ctx context.Context, input string, output io.Writer, arguments ...string) error {
	command := cli.NewCommand()
	command.SilenceErrors, command.SilenceUsage = true, true
	command.SetArgs(arguments)
	command.SetIn(strings.NewReader(input))
	command.SetOut(output)
	return command.ExecuteContext(ctx)
}
