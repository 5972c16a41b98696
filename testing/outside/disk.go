package main

// A node's own ext4 file system on a loop device, so that the kernel itself loses power, stalls and
// fills up. That takes root. Without it a disk is a plain folder, and those faults are left out.

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

// From linux/fs.h and linux/ext4.h.
const (
	freeze, thaw    = 0xc0045877, 0xc0045878
	shutDown        = 0x8004587d
	withoutFlushing = 2
)

type disk struct {
	path string
	own  bool
}

var saySkipped = sync.OnceFunc(func() {
	fmt.Println("SKIPPED, as mounting a file system needs root: power loss, a stalled disk and a full disk.")
})

func run(command ...string) error { return exec.Command(command[0], command[1:]...).Run() }

func newDisk(name string) *disk {
	d := &disk{path: filepath.Join(work, name)}
	check(os.Mkdir(d.path, 0o755))
	d.own = d.format("600M") == nil && d.mount() == nil
	if !d.own {
		saySkipped()
	}
	atExit(func() {
		unix.Unmount(d.path, unix.MNT_DETACH)
		os.Remove(d.path + ".img")
		os.RemoveAll(d.path)
	})
	return d
}

func (d *disk) format(size string) error {
	return run("mkfs.ext4", "-q", "-m0", "-b4096", d.path+".img", size)
}

// enlarge replaces a disk that is still empty.
func (d *disk) enlarge(size string) {
	if d.own {
		check(unix.Unmount(d.path, unix.MNT_DETACH))
		check(os.Remove(d.path + ".img"))
		check(d.format(size))
		check(d.mount())
	}
}

// The long commit interval keeps the journal from saving by chance what the node has not synced.
func (d *disk) mount() error {
	return run("mount", "-o", "loop,commit=600,noauto_da_alloc", d.path+".img", d.path)
}

func (d *disk) control(request uint, argument int) error {
	if !d.own {
		return nil // the folder is on the machine's file system, which must not be touched
	}
	folder := must(os.Open(d.path))
	defer folder.Close()
	return unix.IoctlSetPointerInt(int(folder.Fd()), request, argument)
}

func (d *disk) stall() { check(d.control(freeze, 0)) }
func (d *disk) thaw()  { d.control(thaw, 0) }

// losePower drops all that is not synced, and brings the disk back when its user has ended.
func (d *disk) losePower(ended <-chan struct{}) {
	check(d.control(shutDown, withoutFlushing))
	<-ended
	// A child between fork and exec may hold one of our descriptors for a moment.
	for unix.Unmount(d.path, 0) == unix.EBUSY {
	}
	check(d.mount())
}

// fill takes all the room that is left, and may be called again to take what has come free.
func (d *disk) fill() {
	file := must(os.OpenFile(filepath.Join(d.path, "ballast"), os.O_CREATE|os.O_WRONLY, 0o644))
	defer file.Close()
	for size := int64(1 << 29); size >= 4096; size /= 2 {
		unix.Fallocate(int(file.Fd()), 0, must(file.Stat()).Size(), size)
	}
}

// leaveRoom fills the disk but for so many bytes.
func (d *disk) leaveRoom(bytes int64) {
	d.fill()
	ballast := filepath.Join(d.path, "ballast")
	check(os.Truncate(ballast, max(0, size(ballast)-bytes)))
	d.syncFolder()
}

// makeRoom syncs the folder, or the next power cut would bring the ballast back.
func (d *disk) makeRoom() {
	os.Remove(filepath.Join(d.path, "ballast"))
	d.syncFolder()
}

func (d *disk) syncFolder() {
	folder := must(os.Open(d.path))
	defer folder.Close()
	check(folder.Sync())
}

// sync makes what we did to the files last. It is for a node that has just lost power, as it would
// also save what a node had failed to sync.
func (d *disk) sync() {
	if d.own {
		check(run("sync", "--file-system", d.path))
	}
}
