package main

import (
	"fmt"
	"io"
	"slices"
)

// run is one joiner's join and heal.
type run struct {
	joiner, servers string
	join, heal      usage
	diskBytes       int64
	load            string // of the whole machine, over the minute to the run's end
}

const columns = `| joiner | servers | join, s | joiner CPU, s | server CPU, s | peak memory, MB | received, MB | written, MB | on disk, MB | heal, s | heal CPU, s | heal received, MB | load |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|`

func (r run) row() string {
	const mb = 1e6
	return fmt.Sprintf("| %s | %s | %.1f | %.1f | %.1f | %d | %d | %d | %d | %.2f | %.1f | %d | %s |",
		r.joiner, r.servers, r.join.seconds, r.join.joinerCPU, r.join.serverCPU, r.join.peakBytes/mb,
		r.join.receivedBytes/mb, r.join.writtenBytes/mb, r.diskBytes/mb,
		r.heal.seconds, r.heal.joinerCPU, r.heal.receivedBytes/mb, r.load)
}

// report prints every run, and then how each client does among its own kind, as Markdown.
func report(out io.Writer, state *state, runs []run) {
	fmt.Fprintf(out, "%d leaves, %d servers, %d cores for the joiner; the heal is %d roots.\n\n%s\n",
		state.Leaves, *peers, *cores, healRoots, columns)
	for _, run := range runs {
		fmt.Fprintln(out, run.row())
	}
	fmt.Fprint(out, "\n| geth over Larkspur | medians | geth's best, Larkspur's worst |\n|---|--:|--:|\n")
	ratios := func(name string, figure func(run) float64) {
		sorted := func(client string) (figures []float64) {
			for _, run := range runs {
				if run.joiner == client && run.servers == client {
					figures = append(figures, figure(run))
				}
			}
			slices.Sort(figures)
			return figures
		}
		if theirs, ours := sorted("geth"), sorted("larkspur"); theirs != nil && ours != nil {
			fmt.Fprintf(out, "| %s | %.1f | %.1f |\n", name, theirs[len(theirs)/2]/ours[len(ours)/2], theirs[0]/slices.Max(ours))
		}
	}
	ratios("join, wall time", func(r run) float64 { return r.join.seconds })
	ratios("joiner CPU", func(r run) float64 { return r.join.joinerCPU })
	ratios("server CPU", func(r run) float64 { return r.join.serverCPU })
	ratios("heal, wall time", func(r run) float64 { return r.heal.seconds })
}
