# The manual's step for a fork took a node's peers away

Fixed. A tester of the operator's tools found it, against go-ethereum.

**How it showed.** After `network from-source --to` and SIGHUP, a node with `--nodiscover` said `no_peers`.

**Cause.** The command wrote a new file, without the `static_peers` and `bootnodes` of the old one.

**Fix.** It keeps both lists if the old file is of the same chain id. It costs nothing.

**Test.** `a_network_file_that_is_written_again_from_the_source_keeps_its_peers`.
