//! A bad disk for an unmodified program, loaded with `LD_PRELOAD`.
//!
//! It stands between the program and the C library for every call that changes a file under one
//! folder. The lab works it through a shared `panel`, and learns from the `ledger` what a power
//! cut would spare. Calls on sockets and on other files pass untouched.

#[allow(unsafe_code)]
mod calls;
mod drive;
mod ledger;
mod panel;
