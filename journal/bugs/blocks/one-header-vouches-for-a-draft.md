# One peer's header has a node confirm a draft

Open. Two reviews asked for this case after it had been dropped from a test. It takes validators that sign one number twice.

**How it shows.** A node comes back behind its network, and is sent a second block 1. It has heard from no peer, and refuses. A peer without any state then shows that block's header, and the node confirms the block.

**Cause.** A trusted header from a peer counts as word from the network. The node shows a refused block to nobody, so the peer has the header from elsewhere, and nothing says whether that was the network or the validator.

**Fix.** None was tried. The node keeps the block that it has confirmed, and halts when it meets the first chain.

**Test.** `known_issue_a_draft_is_not_confirmed_for_an_empty_peer_that_shows_its_header`, in `crates/sync/tests/traps/votes/drafts.rs`.
