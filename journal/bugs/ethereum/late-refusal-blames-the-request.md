# A late backend's refusal of a search was given as the node's verdict

Fixed. Found by a tester of clients.

**How it showed.** The logs of the node's own newest block were "unknown block", and a range that ended there was -32602. Libraries do not ask again after those.

**Cause.** Those words were passed on as objections to the request. But the node has checked the hash or the range before it asks, so they can only mean a late backend.

**Fix.** They are error -32603, like any other late answer. It costs nothing.

**Test.** `a_late_backends_refusal_is_not_given_as_a_fault_of_the_request`, which fails without the fix.
