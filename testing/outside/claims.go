package main

// What is claimed, and which claims are known to be broken. PROMISES.md says which promise each one guards.

import (
	"slices"
	"strings"
)

var claims = map[string]string{
	"root":      "1, 2: a root that /status names is the chain's at that number",
	"read":      "1, 2: a read gives exactly the network's value, or an error",
	"stored":    "1, 2: all of a claimed root is on the disk, also after a power cut",
	"recovers":  "2, 3: it gets to the head despite liars, and after every fault",
	"confirmed": "1: a block that submitBlock confirmed is still there after any crash",
	"forward":   "1: no answer is from before a block that it has confirmed, answered at, served or sent as a head",
	"commands":  "1: nor does `backup`, `block` or `network restart` go by an earlier block",
	"votes":     "1: if it was given peers, it makes and confirms no new block until it has heard from one or is told to go on",
	"refused":   "1: a wrong block is refused and leaves the state whole, and a right one is not called wrong",
	"branch":    "1: every answer is from the chain of its network file or its root source",
	"kept":      "1: no restart takes it back behind a root that it had claimed",
	"reapplies": "1: after damage it comes back to its last block without a peer, if the blocks are on its disk",
	"calls":     "a call that would never end is ended with an error",
	"spreads":   "a confirmed block reaches its peers, also if it restarts first",
	"repair":    "damage to the disk costs only what was damaged",
	"heals":     "3: it heals by diffs and rolls forward through crashes, and can do without blocks",
	"trust":     "4: it follows handovers, trusts a set for one period, and stops at two histories",
	"held":      "1: a root that it answers at while it heals is whole on the disk",
	"backup":    "1: the backup of a synced node verifies, at the root that it claimed or a later one",
	"rolled":    "3: a crash while it rolls forward loses no block that it has had for 2 s",
	"applies":   "no valid block stops it, however extreme it is and however cleaning has left its pages",
	"heads":     "2: a filter or subscription gets only the chain's heads",
	"in order":  "2: it gets them in order, each once, and without a root source a filter lasts until the node stops",
	"no gaps":   "2: it gets every block after its first, or is told",
	"changes":   "1: a subscriber's changes are exactly what differs between the two states that they name",
	"unbroken":  "1: they begin where the last ones ended, and a node to which nothing is done announces no gap",
	"logs":      "a subscriber has the logs of every block of the chain, and of no abandoned one, or loses its connection",
	"old roots": "5: it holds all of its window after a clean stop, and a damaged undo log costs only old roots",
	"arriving":  "a read of one of the next two blocks waits for it",
	"pinned":    "1: a pinned backup answers at its own root, and at no other",
	"twice":     "4: it refuses reads while two headers for one number are fresh, and leaves its own block only at a person's word",
	"stalled":   "2: it joins and follows though a third of its peers hold back the ends of their replies",
	"bounded":   "its folder stays within 128 MiB and 1.5 times the state, though backups share it",
	"misdated":  "4: a misdated block is applied and not read, and a header from the future halts nobody at a handover",
	"revived":   "4: a halted network goes on from the chosen block under a new file, in the same processes",
	"reloads":   "it takes a new network file as it runs, and keeps the old one if the new is of no use",
	"refetch":   "3: an outage costs at most one checkpoint interval of leaves, code, nodes, diffs and blocks",
	"durable":   "3: verified data waits at most 2 s to be durable",
	"resumes":   "3: it downloads again within 3 s of a restart",
	"fresh":     "4: `synced`, /ready, eth_syncing, the metric and reads only at a fresh root",
	"says why":  "4: it gives the documented reason for being stuck",
	"reason":    "4: the reason that it gives is true",
	"signed":    "4: no head but what enough validators signed",
	"served":    "5: a peer gets the named root's data, or a refusal",
	"expired":   "5: roots that are expired or invented are refused",
	"restarted": "5: after a restart it answers nobody until it holds a fresh root that it has heard of",
	"willing":   "5: it refuses neither a client nor a peer a root that it says it holds",
	"honest":    "no honest peer is counted as a liar",
	"alive":     "no panic and no hang",
	"memory":    "its memory stays within `--memory`",
	"keeps up":  "2: a follower with one honest peer is less than three roots behind it",
	"gang":      "2: bad peers cost a join few roots and few bytes",
	"fifty":     "2: many peers share a giant, and a join goes on after all fifty have failed",
	"scale":     "2: a join outlasts windows of 128 roots, and a giant costs neither the time of one peer nor its ancestors for each leaf",
	"shares":    "peers' messages, held roots and handshakes each keep to their share of its memory or processor",
	"sybils":    "2: many keys on few addresses get neither all slots nor all of the uplink",
	"clients":   "no client keeps another out",
	"one voice": "4: it answers no read while it says that it is syncing",
	"as given":  "a block is exactly its root source's, or all that its hash proves if the source is not trusted, and no read of state goes there",
	"passes on": "5: the headers, blocks, handovers, code and access lists that a peer gets are the chain's",
	"joining":   "1, 5: a joiner answers no read, and no request that names a root",
	"pieces":    "5: a piece has exactly what its hash stands for, and is sent without a fresh pivot, unless it names a root",
	"crowd":     "2, 4: joiners pass on pieces, and finish without their servers if they have all between them",
	"chunks":    "2: a node announces and sends only the chunks and lists of the chain's blocks, among forgers too",
	"lists":     "it follows a root source by access lists alone, through faults and reorganisations, and catches their forger",
	"backlog":   "3: after longer than the window it catches up by blocks alone, through crashes and damage",
	"busy":      "5: a server that is full says `Busy` to a request for a piece, and does not refuse it",
	"dials":     "it dials at most four times a second after its first burst",
	"tools":     "the commands write nothing to its folder, and one that fails leaves nothing that passes for a result",
	"unblocked": "neither a command nor a log that cannot be written holds it up",
	"identity":  "it keeps its identity",
	"http":      "the limits and errors of docs/reference/rpc.md",
	"folder":    "what docs/reference/node.md says of the data folder, and docs/running/operating.md of stopping",
}

// A knownIssue is a claim that is expected to fail on the nodes whose names begin with `node`, in the events that
// speak of `what`. The story runs and its failures are printed, but they do not fail the check, and neither does a pass.
type knownIssue struct {
	node, what string
	claims     []string
	why        string
}

// Each of these has a line under "Known issues" in the README, or in docs/known-issues.md.
var knownIssues []knownIssue

func knownIssueOf(node, claim, what string) *knownIssue {
	for i, issue := range knownIssues {
		if !*strict && strings.HasPrefix(node, issue.node) && strings.Contains(what, issue.what) && slices.Contains(issue.claims, claim) {
			return &knownIssues[i]
		}
	}
	return nil
}
