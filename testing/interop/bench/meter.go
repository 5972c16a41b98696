package main

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// cpus is a set of cores, by the kernel's numbers.
type cpus []string

// taskset is the command that runs another on these cores.
func (c cpus) taskset() []string { return []string{"taskset", "--cpu-list", strings.Join(c, ",")} }

// splitCPUs gives the joiner the first cores that we may use, and the servers the rest. On a
// machine with none to spare they share.
func splitCPUs(joining int) (joiner, servers cpus, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, nil, err
	}
	var all cpus
	for cpu := 0; len(all) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			all = append(all, strconv.Itoa(cpu))
		}
	}
	if len(all) > joining {
		return all[:joining], all[joining:], nil
	}
	return all, all, nil
}

// meter reads what a joiner and its servers have used. Every figure comes from the kernel or the
// link, none from the programs.
type meter struct {
	link    *link
	servers []server
	joiner  int // 0 before it has started
}

// usage is a reading of the meter, or the difference of two.
type usage struct {
	seconds, joinerCPU, serverCPU          float64
	receivedBytes, writtenBytes, peakBytes int64
}

var epoch = time.Now()

func (m meter) read() usage {
	reading := usage{
		seconds:       time.Since(epoch).Seconds(),
		receivedBytes: m.link.received.Load(),
		joinerCPU:     cpuSeconds(m.joiner),
		writtenBytes:  procField(m.joiner, "io", "write_bytes:"),
		peakBytes:     procField(m.joiner, "status", "VmHWM:") << 10,
	}
	for _, server := range m.servers {
		reading.serverCPU += cpuSeconds(server.pid)
	}
	return reading
}

func (u usage) since(start usage) usage {
	u.seconds -= start.seconds
	u.joinerCPU -= start.joinerCPU
	u.serverCPU -= start.serverCPU
	u.receivedBytes -= start.receivedBytes
	u.writtenBytes -= start.writtenBytes
	return u
}

// awaitQuiet waits until the joiner uses under a tenth of a core, so that compactions left over
// from the join do not count against the heal.
func (m meter) awaitQuiet(ctx context.Context) {
	for ctx.Err() == nil {
		before := cpuSeconds(m.joiner)
		time.Sleep(time.Second)
		if cpuSeconds(m.joiner)-before < 0.1 {
			return
		}
	}
}

// cpuSeconds is the user and system time of all of a process's threads.
func cpuSeconds(pid int) float64 {
	const ticksPerSecond = 100 // fixed by the kernel's interface
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	_, afterName, found := strings.Cut(string(stat), ") ")
	if !found {
		return 0
	}
	fields := strings.Fields(afterName)
	user, _ := strconv.ParseFloat(fields[11], 64)
	system, _ := strconv.ParseFloat(fields[12], 64)
	return (user + system) / ticksPerSecond
}

// procField is the number after a label in one of a process's files in /proc.
func procField(pid int, file, label string) (value int64) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, file))
	_, rest, _ := strings.Cut(string(text), "\n"+label)
	fmt.Sscan(rest, &value)
	return value
}

// loadAverage tells a run on a quiet machine from one that shared its cores.
func loadAverage() string {
	text, _ := os.ReadFile("/proc/loadavg")
	whole, _, _ := strings.Cut(string(text), ".")
	return whole
}

// folderBytes is the length of a folder's files, without the room that databases reserve for their
// logs. Files may come and go meanwhile.
func folderBytes(dir string) (total int64) {
	filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		if file, err := os.Lstat(path); err == nil {
			total += file.Size()
		}
		return nil
	})
	return total
}
