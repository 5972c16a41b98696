# Without git, two builds of the package differed

Fixed. A tester of the operator's tools found it.

**How it showed.** A tree with no history gave another package each time, even with `SOURCE_DATE_EPOCH` (P162).

**Cause.** The package's changelog then took the present date. The image had a rule of its own.

**Fix.** Both take their date from `packaging/date`.

**Test.** "the same files give the same package" in `packaging/test`.
