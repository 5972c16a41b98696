//! A bad disk for an unmodified program, loaded with `LD_PRELOAD`.
//!
//! It stands between the program and the C library for every call that changes a file under one
//! folder. The lab works it through a shared `panel`, and learns from the `ledger` what a power
//! cut would spare. Calls on other files pass untouched.
//!
//! It also keeps the program from dialling past the lab's links: see `dials`.

#[allow(unsafe_code)]
mod calls;
#[allow(unsafe_code)]
mod dials;
mod drive;
mod ledger;
mod panel;
