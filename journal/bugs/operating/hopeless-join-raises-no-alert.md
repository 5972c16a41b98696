# A join that was slower than the state grew raised no alert

Fixed for the alert, and open for the status. A tester of the operator's tools found it.

**How it showed.** The state grew by 20 kB/s, and the joiner could take 12.5. It said that it was stuck for 20 to 76 s, and then not for about 36 s. Prometheus had raised no alert after seven minutes.

**Cause.** `LarkspurStuck` needed five unbroken minutes. By the code, each 1% more in the store counts as a gain, though the chain has added more meanwhile.

**Fix.** The alert also fires if the node keeps becoming stuck for five minutes.

**What is left.** The status still comes and goes. A node does not know how large the state is at the head, so its own growth is its best sign of a gain. No change to that was tried.
Spells that are each under five minutes, and over two and a half apart, still raise no alert.

**Tests.** The node `fitful` in `ops/alerts.test.yml`. `known_issue_a_node_that_only_keeps_up_with_a_growing_state_is_stuck_only_at_times` shows what is left.
