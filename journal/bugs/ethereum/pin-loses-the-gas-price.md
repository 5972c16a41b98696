# A pin refused `eth_gasPrice` once the chain's fees had halved

A tester of clients found it. It came with the check that takes a price far below our base fee for a late backend's, which assumes that our block is a recent one. A pin no longer makes that check.

`a_pinned_state_passes_on_a_gas_price_that_has_fallen_since_its_block` fails without the fix.
