# A search that was passed on gained an empty list of addresses

Fixed. A tester who read other projects' bug reports suspected it.

**How it showed.** Only with an imitated source. Nethermind 1.20 is reported to answer such a search with no logs.

**Cause.** The node always wrote the field `address`.

**Fix.** The field is left out when the client has named no address.

**Cost.** None.

**Test.** `a_search_of_any_address_is_passed_on_without_an_empty_list_of_addresses`.
