# `gasUsedRatio` was passed on with another last digit

A tester of clients saw it beside go-ethereum. By default `serde_json` reads a fraction quickly and not exactly, and a source's answer is read and written again. The node now builds it with `float_roundtrip`.

`a_fraction_is_passed_on_to_its_last_digit` in `crates/node/tests/cli/source_faults/` fails without that. Its own client shares the setting.
