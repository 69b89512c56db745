package gateway

import (
	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
)

// reportPairingKernel names the kernel in the log and the status.
func reportPairingKernel(nodeRuntime *node.Runtime) {
	pairing.LogImplementation(nodeRuntime.Log)
	nodeRuntime.OnStatus(func(status *tuvalov1.NodeStatus) { status.PairingKernel = pairing.GetImplementation() })
}
