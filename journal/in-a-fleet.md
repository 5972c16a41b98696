# In a fleet: what a probe may say, and an image with nothing in it

**Status: stands.**

**Problem.** Whoever adds hundreds of nodes a day runs them under an orchestrator. That needs an image, a liveness probe,
and a port that Prometheus may reach without also reaching JSON-RPC. There was only `/ready`, which as a liveness probe would
kill every join.

**`/health` fails only for what a restart cures.** A panic already ends the process. What is left is an engine that hangs, so it
fails when the engine, which waits for neither the disk nor peers, has not run for a minute. A full disk or a lack of peers is for
an alert. We first meant to add the route to the existing server. But that starts after the store has been opened, and an orchestrator
that lost patience meanwhile would kill the node at every start. So `--metrics` answers from the first moment, and from a listener of
its own, which a flood of calls cannot fill.

**Alerts compare two metrics.** A root's age means nothing without the network's interval, nor the trust that is left without its
period. The node exports both limits, and one file of rules fits every network.

**The commit comes from `make`.** A build script that watches git would serve a bare `cargo build` too. But it belongs to the
package, so every commit would compile the library again, and the lab above it. A variable that only the program's own source reads
costs one link. A bare `cargo build` says `unknown`.

**The image is tar, gzip and jq.** With one layer, the format is three small JSON files. A tool that builds images would have been one more
thing to install, and umoci is more useful as the test's independent reader. It is 9.6 MB, and two builds of one binary are the same bytes. The
certificates are Mozilla's list and not the machine's bundle, which would carry a builder's private authorities into every node.
Linking statically with musl was not tried: the program in the image is the one that all the tests ran.

**Unknown variables.** Refusing every unknown `LARKSPUR_` variable, as the settings file refuses unknown keys, would stop every pod
in a namespace that has a Service called `larkspur`, for which Kubernetes sets `LARKSPUR_PORT` and others. A limit of two edits from a real
name would still take `LARKSPUR_HTTP_PORT` for `LARKSPUR_HTTP_HOST`. So one edit is refused, and the rest get a warning.

**Finding a node on a full disk.** Its address was the contents of a file, which a full disk refuses just when `larkspur status` is
wanted most. An abstract Unix socket needs no disk, but any user could take its name first. The address is now the name of an
empty file, which is renamed from one run to the next.
