package library

import (
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// BenchmarkPick times the same picks in Rust, C and Go, alternately, and reports each language's rounds.
func BenchmarkPick(b *testing.B) {
	const pickCount = 1_000_000
	agent, table := startFleet(b)
	runProgram := func(name string) func() float64 {
		return func() float64 {
			output, err := exec.Command(name, agent.status.TablePath, "web", strconv.Itoa(pickCount)).Output()
			checkError(b, err)
			nanoseconds, err := strconv.ParseFloat(strings.TrimSpace(string(output)), 64)
			checkError(b, err)
			return nanoseconds
		}
	}
	languages := map[string]func() float64{"Rust": runProgram("measure_pick"), "C": runProgram("zroute-measure-pick")}
	languages["Go"] = func() float64 {
		start := time.Now()
		for range pickCount {
			if _, err := table.Pick("web"); err != nil {
				b.Fatal(err)
			}
		}
		return float64(time.Since(start).Nanoseconds()) / pickCount
	}
	rounds := map[string][]float64{}
	for b.Loop() {
		for name, measure := range languages {
			rounds[name] = append(rounds[name], measure())
		}
	}
	for name, times := range rounds {
		slices.Sort(times)
		b.Logf("%s: best %.0f, median %.0f, worst %.0f ns per pick", name, times[0], times[len(times)/2], times[len(times)-1])
	}
}
