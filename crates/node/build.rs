//! Names the commit when `cargo install --git` builds the program.
//!
//! Cargo never changes a checkout of its own, which it marks with `.cargo-ok`. Anywhere else the commit is left to
//! `make`, since watching it here would compile the library again after every commit.

use std::path::Path;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    if Path::new("../../.cargo-ok").exists()
        && let Ok(git) = Command::new("git").args(["rev-parse", "--short=10", "HEAD"]).output()
        && git.status.success()
    {
        println!("cargo::rustc-env=BUILD_COMMIT={}", String::from_utf8_lossy(&git.stdout).trim());
    }
}
