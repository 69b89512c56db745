package node

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"net/http/pprof"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/prometheus/procfs"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// GetVersion returns the module version that the Go toolchain stamped into the binary.
func GetVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "unknown"
}

type statusService struct {
	member  atomic.Pointer[network.Member]
	fillers []func(*tuvalov1.NodeStatus)
}

func (s *statusService) collect() *tuvalov1.NodeStatus {
	status := &tuvalov1.NodeStatus{}
	if member := s.member.Load(); member != nil {
		status.Name = member.Name
	} else {
		status.Problems = append(status.Problems, "the node's identity is in no known roster")
	}
	for _, fill := range s.fillers {
		fill(status)
	}
	return status
}

func (s *statusService) GetStatus(context.Context, *connect.Request[tuvalov1.GetStatusRequest]) (*connect.Response[tuvalov1.GetStatusResponse], error) {
	return connect.NewResponse(&tuvalov1.GetStatusResponse{Status: s.collect()}), nil
}

// registerOperations sets up status, health checks, metrics and profiling.
func (r *Runtime) registerOperations() {
	version := GetVersion()
	r.OnStatus(func(status *tuvalov1.NodeStatus) {
		status.Role, status.Identity, status.NetworkId, status.Version = string(r.Role), r.Self[:], r.Chain.ID[:], version
		if r.Role == network.RoleGateway {
			status.Market, status.MarketId = r.Chain.GetMarketName(), r.MarketID[:]
		}
	})
	r.Public.Handle(tuvalov1connect.NewNodeServiceHandler(&r.status, HandlerOptions))

	for _, mux := range []*http.ServeMux{r.Public, r.Admin} {
		mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
		mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
			if problems := r.GetStatus().GetProblems(); len(problems) > 0 {
				http.Error(writer, strings.Join(problems, "\n"), http.StatusServiceUnavailable)
				return
			}
			fmt.Fprintln(writer, "ok")
		})
	}

	registry := prometheus.NewRegistry()
	r.Metrics = registry
	// To Prometheus a missing label is an empty one, so the default market's series keep their identity.
	if !r.Chain.IsDefaultMarket() {
		r.Metrics = prometheus.WrapRegistererWith(prometheus.Labels{"market": r.Chain.GetMarketName()}, registry)
	}
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	promauto.With(r.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tuvalo_node_ready", Help: "1 if the node reports no problem.", ConstLabels: prometheus.Labels{"role": string(r.Role)},
	}, func() float64 {
		if len(r.GetStatus().GetProblems()) > 0 {
			return 0
		}
		return 1
	})
	promauto.With(r.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tuvalo_peak_resident_memory_bytes", Help: "Largest resident set since the start. 0 without /proc.",
	}, func() float64 {
		process, _ := procfs.Self()
		status, _ := process.NewStatus()
		return float64(status.VmHWM)
	})
	r.registerScheduleMetrics()
	r.Admin.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	r.Admin.HandleFunc("GET /debug/pprof/", pprof.Index)
	r.Admin.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	r.Admin.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
}

func (r *Runtime) registerDiskMetrics() {
	type volumeSample struct {
		usages     []datadir.Usage
		measuredAt time.Time
	}
	measureVolumes := func() volumeSample { return volumeSample{r.Data.MeasureVolumes(), time.Now()} }
	getSample := StartSampler(r, "volume usage", measureVolumes(), measureVolumes)
	r.GetVolumeUsages = func() []datadir.Usage { return getSample().usages }
	factory := promauto.With(r.Metrics)
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "tuvalo_fsyncs_total", Help: "Fsyncs in the data directory."},
		func() float64 { return float64(r.Data.GetSyncCount()) })
	// Of several file systems, a pair of gauges describes the one with the least left.
	addGauges := func(availableName, totalName, unit string, read func(datadir.Usage) (available, total uint64)) {
		measure := func() (available, total float64) {
			available, total = math.NaN(), math.NaN()
			sample := getSample()
			if time.Since(sample.measuredAt) > maxSampleAge {
				return available, total
			}
			for _, usage := range sample.usages {
				if free, all := read(usage); all > 0 && (math.IsNaN(total) || float64(free)/float64(all) < available/total) {
					available, total = float64(free), float64(all)
				}
			}
			return available, total
		}
		const subject = " of the fullest file system under the data directory, or NaN while that hangs."
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: availableName, Help: "Free " + unit + subject},
			func() float64 { available, _ := measure(); return available })
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: totalName, Help: "All " + unit + subject},
			func() float64 { _, total := measure(); return total })
	}
	addGauges("tuvalo_disk_available_bytes", "tuvalo_disk_size_bytes", "bytes",
		func(usage datadir.Usage) (uint64, uint64) { return usage.AvailableBytes, usage.TotalBytes })
	addGauges("tuvalo_disk_available_inodes", "tuvalo_disk_inodes", "inodes",
		func(usage datadir.Usage) (uint64, uint64) { return usage.AvailableInodes, usage.TotalInodes })
}
