package transport_test

import (
	"slices"
	"sync"
	"testing"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport/transporttest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func startBenchmarkCluster(b *testing.B, count int) []*transport.Mesh {
	var nodes []transporttest.Node
	for index := range count {
		nodes = append(nodes, transporttest.Node{Key: createKey(byte(index)), Role: network.RoleKeyper})
	}
	return transporttest.NewCluster(b, nodes...).Meshes
}

// BenchmarkAllToAll is one exchange of share-sized messages between 16 nodes.
func BenchmarkAllToAll(b *testing.B) {
	meshes := startBenchmarkCluster(b, 16)
	var pending sync.WaitGroup
	for _, mesh := range meshes {
		mesh.Handle(transport.KindTestLive, func(network.Identity, []byte) { pending.Done() })
	}
	payload := make([]byte, 220)
	for b.Loop() {
		pending.Add(len(meshes) * (len(meshes) - 1))
		for index, sender := range meshes {
			for _, receiver := range slices.Concat(meshes[:index], meshes[index+1:]) {
				sender.Send(receiver.GetSelf(), transport.KindTestLive, payload)
			}
		}
		pending.Wait()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(meshes)*(len(meshes)-1)), "ns/message")
}

func BenchmarkCall(b *testing.B) {
	for name, size := range map[string]int{"64B": 64, "1MiB": 1 << 20} {
		b.Run(name, func(b *testing.B) {
			meshes := startBenchmarkCluster(b, 2)
			meshes[1].HandleCall(transport.KindTestBulk, echo)
			request := make([]byte, size)
			b.SetBytes(int64(2 * size))
			for b.Loop() {
				if _, err := meshes[0].Call(b.Context(), meshes[1].GetSelf(), transport.KindTestBulk, request); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
