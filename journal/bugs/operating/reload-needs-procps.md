# `systemctl reload` failed on a minimal system

Fixed. Found by a tester of the package.

**How it showed.** Without procps, `systemctl reload larkspur` failed.

**Cause.** The unit reloads by `/bin/kill`, which is in procps. The package did not depend on that.

**Fix.** It does now.

**Cost.** One more package on such a system.

**Test.** `packaging/test` looks for the unit's program among the files of the package's dependencies.
