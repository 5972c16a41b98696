# Only go-ethereum's refusals were understood

A tester of providers' habits left this as a lead.

**How it showed.** A client that is told -32020 sends its transaction again. If the source is Nethermind or Besu, it could not learn that the first try had worked: `AlreadyKnown` and `Known transaction` were not passed on.
Nor were Besu's and reth's limits on logs. Besu's code for a lack of funds, -32004, was taken for a missing method.

**Cause.** A source's words are never repeated, and the list of phrases that are had only go-ethereum's.

**Fix.** `source_client/refusals.rs` gives the others' commoner phrases in go-ethereum's words. They were taken from public reports of those clients' answers; none of the three was run.

**Test.** `other_clients_objections_are_passed_on_in_go_ethereums_words` fails without the fix.
