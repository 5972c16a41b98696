# A chain whose network id is not its chain id could not be joined

Fixed.

**How it showed.** go-ethereum with `--networkid 4242` on chain 1337 dropped the node at each handshake.

**Cause.** The eth Status always had the chain id.

**Fix.** It has the source's `net_version`, or `network_id` from the network file's `[eth]` table if that is given.

**Cost.** One more call to the source for each head, and a new key in the network file.

**Test.** `the_eth_handshake_has_the_network_id_of_the_source_or_of_the_file` in `crates/node/tests/cli/source_faults/`.
