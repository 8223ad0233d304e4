package client_test

import (
	"fmt"
	"sync"
	"testing"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/servertest"
)

// BenchmarkWrites measures the whole way of a write, under TLS, through one
// replica in the same process, with 4,000 outstanding.
func BenchmarkWrites(b *testing.B) {
	for _, connections := range []int{1, 48, 1000} {
		b.Run(fmt.Sprint(connections, " connections"), func(b *testing.B) {
			cluster := servertest.Start(b, true, "a")
			var clients []*client.Client
			for range connections {
				clients = append(clients, connect(b, cluster, "a"))
			}
			command := client.Command{Method: "add", Args: &change{Account: "447700900001", Amount: 1}}
			window := make(chan struct{}, 4000)
			var all sync.WaitGroup
			done := func(_ client.Answer, err error) {
				if err != nil {
					b.Error(err)
				}
				<-window
				all.Done()
			}
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				window <- struct{}{}
				all.Add(1)
				clients[i%connections].Go(command, done)
			}
			all.Wait()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "commands/s")
		})
	}
}
