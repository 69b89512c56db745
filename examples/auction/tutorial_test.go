package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
)

// The first block only builds the programs. This test's own binary stands in for tuvalo.
func TestTutorialCommands(t *testing.T) {
	page, err := os.ReadFile("../../docs/tutorial.md")
	require.NoError(t, err)
	var script string
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(page), -1)[1:] {
		script += block[1]
	}
	ctx, programs := devnettest.NewContext(t), t.TempDir()
	executable, err := os.Executable()
	require.NoError(t, err)
	require.NoError(t, os.Symlink(executable, filepath.Join(programs, "tuvalo")))
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", programs).CombinedOutput()
	require.NoError(t, err, "%s", output)

	shell := exec.CommandContext(ctx, "bash", "-ec", script)
	shell.Dir, shell.Env = t.TempDir(), append(os.Environ(), "PATH="+programs+":"+os.Getenv("PATH"))
	shell.SysProcAttr, shell.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, time.Second
	output, err = shell.CombinedOutput()
	if err != nil && shell.Process != nil {
		_ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) // The background jobs may have ended.
	}
	require.NoError(t, err, "%s", output)
	require.Regexp(t, `"price":1725,.*"order":"a","quantity":60.*"order":"x","quantity":40`, string(output))
	require.Regexp(t, `valid: round \d+ opened by .* with 5 bids`, string(output))
	require.Regexp(t, `"950000"\n.*"920000"\nvalid: auction bridge opened by .* at version 2 with 2 bids`, string(output))
	require.Contains(t, string(output), "auction tunnel, at version 2, was cancelled")
}
