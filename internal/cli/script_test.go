package cli_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/tuvalo-exchange/tuvalo/internal/cli"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"tuvalo": func() { os.Exit(cli.Execute(cli.NewCommand())) }})
}

func TestScripts(t *testing.T) {
	testscript.Run(t, testscript.Params{Dir: "testdata", RequireExplicitExec: true, Cmds: map[string]func(*testscript.TestScript, bool, []string){
		"wait-until": waitUntil, "read-field": readField, "read-node": readNode, "kill-node": killNode, "start-node": startNode,
		"replace-text": replaceText, "reserve-addresses": reserveAddresses, "hold-ports": holdPorts, "exec-with-pause": execWithPause,
	}})
}

func pollScript(script *testscript.TestScript, check func() error) {
	script.Check(wait.Poll(wait.Timeout, check))
}

// wait-until FILE waits for the file. [!] wait-until TEXT COMMAND... repeats the
// command until it succeeds and its output has, or lacks, the text.
func waitUntil(script *testscript.TestScript, negated bool, arguments []string) {
	pollScript(script, func() error {
		if len(arguments) == 1 {
			_, err := os.Stat(script.MkAbs(arguments[0]))
			return err
		}
		if err := script.Exec(arguments[1], arguments[2:]...); err != nil || strings.Contains(script.ReadFile("stdout"), arguments[0]) != negated {
			return err
		}
		return fmt.Errorf("unexpected output for %q", arguments[0])
	})
}

// read-field FIELD VARIABLE copies a field of the first JSON object in the last output.
func readField(script *testscript.TestScript, _ bool, arguments []string) {
	var object map[string]json.RawMessage
	script.Check(json.NewDecoder(strings.NewReader(script.ReadFile("stdout"))).Decode(&object))
	value, found := object[arguments[0]]
	if !found {
		script.Fatalf("output has no field %q", arguments[0])
	}
	script.Setenv(arguments[1], strings.Trim(string(value), `"`))
}

type manifestNode struct {
	Name     string   `json:"name"`
	PID      int      `json:"pid"`
	URL      string   `json:"url"`
	AdminURL string   `json:"admin_url"`
	Data     string   `json:"data_dir"`
	Command  []string `json:"command"`
}

func findNode(script *testscript.TestScript, name string) manifestNode {
	var manifest struct{ Nodes []manifestNode }
	script.Check(json.Unmarshal([]byte(script.ReadFile("dev/devnet.json")), &manifest))
	for _, node := range manifest.Nodes {
		if node.Name == name {
			return node
		}
	}
	script.Fatalf("devnet.json has no node %q", name)
	return manifestNode{}
}

// read-node NAME sets URL, ADMIN_URL and DATA from dev/devnet.json.
func readNode(script *testscript.TestScript, _ bool, arguments []string) {
	node := findNode(script, arguments[0])
	script.Setenv("URL", node.URL)
	script.Setenv("ADMIN_URL", node.AdminURL)
	script.Setenv("DATA", node.Data)
}

// kill-node NAME kills a node of the script's devnet and waits until it is gone.
func killNode(script *testscript.TestScript, _ bool, arguments []string) {
	pid := findNode(script, arguments[0]).PID
	script.Check(syscall.Kill(pid, syscall.SIGKILL))
	pollScript(script, func() error {
		if syscall.Kill(pid, 0) == nil {
			return fmt.Errorf("process %d is still running", pid)
		}
		return nil
	})
}

// start-node NAME runs the node's recorded command until the script ends.
func startNode(script *testscript.TestScript, _ bool, arguments []string) {
	argv := findNode(script, arguments[0]).Command
	command := exec.Command(argv[0], argv[1:]...)
	command.Dir = "/"
	script.Check(command.Start())
	script.Defer(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
}

// hold-ports keeps other devnets out of the block of 64 ports that the script's devnet uses, also while that is stopped.
func holdPorts(script *testscript.TestScript, _ bool, _ []string) {
	address := netip.MustParseAddrPort(strings.TrimPrefix(findNode(script, "keyper-0").URL, "http://"))
	listener, err := net.Listen("tcp", netip.AddrPortFrom(address.Addr(), address.Port()|63).String())
	script.Check(err)
	script.Defer(func() { listener.Close() })
}

// exec-with-pause TEXT COMMAND... runs the command, and suspends it for 4 s at the first line of its standard error that has the text.
func execWithPause(script *testscript.TestScript, _ bool, arguments []string) {
	command := exec.Command(arguments[1], arguments[2:]...)
	command.Stdout = script.Stdout()
	command.Env = append(os.Environ(), "TMPDIR="+script.Getenv("TMPDIR"), "GOMAXPROCS="+script.Getenv("GOMAXPROCS"))
	errorOutput, err := command.StderrPipe()
	script.Check(err)
	script.Check(command.Start())
	for lines, hasPaused := bufio.NewScanner(errorOutput), false; lines.Scan(); {
		if !hasPaused && strings.Contains(lines.Text(), arguments[0]) {
			script.Check(command.Process.Signal(syscall.SIGSTOP))
			time.Sleep(4 * time.Second)
			script.Check(command.Process.Signal(syscall.SIGCONT))
			hasPaused = true
		}
		fmt.Fprintln(script.Stderr(), lines.Text())
	}
	script.Check(command.Wait())
}

// replace-text SOURCE DESTINATION OLD NEW copies a file and replaces the first OLD, which must occur.
func replaceText(script *testscript.TestScript, _ bool, arguments []string) {
	text := script.ReadFile(arguments[0])
	if !strings.Contains(text, arguments[2]) {
		script.Fatalf("%s does not contain %q", arguments[0], arguments[2])
	}
	script.Check(os.WriteFile(script.MkAbs(arguments[1]), []byte(strings.Replace(text, arguments[2], arguments[3], 1)), 0o600))
}

// reserve-addresses sets PEER0, PUBLIC0, ADMIN0 and so on to the addresses of a devnet that never starts.
func reserveAddresses(script *testscript.TestScript, _ bool, _ []string) {
	cluster, err := devnet.Open(devnet.Options{Directory: script.MkAbs("reservation"), KeyperCount: 3, RegistryCount: 1, GatewayCount: 1})
	script.Check(err)
	script.Defer(func() { _ = cluster.Stop() })
	for index, node := range cluster.GetNodes() {
		script.Setenv(fmt.Sprint("PEER", index), node.Config.PeerListen)
		script.Setenv(fmt.Sprint("PUBLIC", index), node.Config.PublicListen)
		script.Setenv(fmt.Sprint("ADMIN", index), node.Config.AdminListen)
	}
}
