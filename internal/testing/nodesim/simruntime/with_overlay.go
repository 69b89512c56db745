//go:build nodesim

package simruntime

import "runtime"

type processState = runtime.SimulationProcess

var (
	runBubble      = runtime.SimulationRun
	setProcess     = runtime.SimulationSetProcess
	pauseProcesses = runtime.SimulationPause
	resumeProcess  = runtime.SimulationResume
)
