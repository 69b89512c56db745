//go:build !nodesim

package simruntime

// These declarations let the simulation be compiled and linted with the standard runtime.

const missingOverlay = `the simulation needs the runtime overlay; use "make simulate-nodes"`

type processState struct{}

func runBubble(uint64, func())       { panic(missingOverlay) }
func setProcess(*processState)       { panic(missingOverlay) }
func pauseProcesses([]*processState) { panic(missingOverlay) }
func resumeProcess(*processState)    { panic(missingOverlay) }
