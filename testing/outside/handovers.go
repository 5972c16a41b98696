package main

// What "Validators that change" in docs/design/promises.md says. Every node follows the chain's handovers;
// here the trust period is short enough to run out.

import (
	"os"
	"path/filepath"
	"time"
)

const shortTrust = 45 * time.Second

// followHandovers keeps a node going for longer than its network file is good, and then puts it back
// on a recent backup, an old one and an empty disk.
func followHandovers(l *link, server *node) {
	n, c := l.joiner, l.chain
	l.relay(server, 0)
	l.relay(server, 3)
	n.network = "short.toml"
	writeNetwork(c, n.network, shortTrust)
	n.start()
	n.load()
	n.recovers(c, "its start")
	old := n.backUp("old")
	// By then nothing that the first validators signed, and nothing in the old backup, is within the period.
	expiry := max(now(), int64(c.await(epochSize).TimeMs)) + shortTrust.Milliseconds() + intervalMs
	for now() < expiry {
		n.crashAtRandom()
		n.stumble()
		n.start()
		n.recovers(c, "a crash among handovers")
	}
	n.fault("a header by validators who retired long ago")
	(&attacker{node: n}).once(headers, encode(c.afterRetiring(0)))
	n.recovers(c, "a header by validators who retired long ago")

	n.restore(n.backUp("recent"), longOutageMs)
	n.losePowerWhenSynced(c, "a recent backup, under an expired network file")

	current, err := server.command("network", "current").Output()
	n.expect("trust", err == nil, "a synced node writes a current network file: %v", err)
	check(os.WriteFile(filepath.Join(work, "current.toml"), current, 0o644))
	for _, backup := range []string{old, filepath.Join(n.disk.path, "empty")} {
		n.network = "short.toml"
		n.begin("trust_expired")
		n.restore(backup, 0)
		n.refuses(c, "trust_expired")
		n.losePower()
		n.finish("trust_expired", 0)
		n.network = "current.toml"
		n.start()
		n.losePowerWhenSynced(c, "a current network file")
	}
}

func (n *node) backUp(name string) string {
	to := filepath.Join(n.disk.path, name)
	n.expect("folder", n.command("backup", "--to", to).Run() == nil, "a running node is backed up")
	return to
}

// restore cuts the power, and after a wait starts the node on a backup, with nothing of its own but its key.
func (n *node) restore(backup string, waitMs int) {
	n.losePower()
	n.harm("a restore from the " + filepath.Base(backup) + " backup")
	sleep(waitMs)
	check(os.MkdirAll(backup, 0o755))
	check(os.Rename(filepath.Join(n.folder(), "node.key"), filepath.Join(backup, "node.key")))
	check(os.RemoveAll(n.folder()))
	check(os.Rename(backup, n.folder()))
	n.disk.sync()
	n.start()
}

// refuses waits for the node to give a reason, and sees that it then answers no read for three blocks.
func (n *node) refuses(c *chain, code string) {
	n.until("trust", "it says "+code, func(s status) bool { return s.State == "syncing" && s.Code == code })
	for until := c.head().Number + 3; c.head().Number < until; sleep(50) {
		n.expect("trust", n.call("eth_getBalance", address(0), "latest").Result == nil, "it refuses reads, having said %s", code)
	}
}

// afterRetiring is a header that an epoch's validators sign after they have handed over.
func (c *chain) afterRetiring(epoch uint64) []any {
	handover := c.await((epoch + 1) * epochSize).header
	h := c.child(handover)
	h.Epoch, h.Handover = handover.Epoch, handover.Handover
	return c.sign(h)
}

// showSecondHistory needs a node without peers, because it passes the proof on and so stops them all.
func showSecondHistory(c *chain, n *node) {
	n.catchUpByHand(c)
	n.fault("a second history")
	n.begin("equivocation")
	(&attacker{node: n}).once(headers, encode(c.afterRetiring(c.all()[n.held()].Epoch-1)))
	n.until("trust", "it says equivocation", func(s status) bool { return s.Code == "equivocation" })
	sleep(2000) // as long as anything verified may wait to be durable
	n.losePower()
	n.start()
	for _, b := range c.all()[number(n.until("alive", "it starts", func(s status) bool { return s.Code != "starting" }))+1:] {
		n.offer(c, b)
	}
	n.refuses(c, "equivocation")
}
