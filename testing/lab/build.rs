//! Compiles the disk shim, so that the lab's binary can carry it inside.
//!
//! Stable Cargo cannot depend on another crate's shared library. The shim has no dependencies, so
//! one call of the compiler builds it.

use std::env;
use std::path::Path;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-changed=shim/src");
    let setting = |name| env::var(name).expect("Cargo sets it for build scripts");
    let status = Command::new(setting("RUSTC"))
        .args(["shim/src/lib.rs", "--edition=2024", "--crate-type=cdylib", "--crate-name=shim"])
        .args(["-Copt-level=2", "-Cpanic=abort", "-Cstrip=symbols", "--target", &setting("TARGET")])
        .arg("-o")
        .arg(Path::new(&setting("OUT_DIR")).join("shim.so"))
        .status()
        .expect("the compiler runs");
    assert!(status.success(), "the disk shim compiles");
}
