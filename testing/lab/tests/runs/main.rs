//! Whole runs of the lab, with the real node. They need `larkspur` built, as `make test` sees to.

mod by_hand;
mod input;
mod lab;
mod machines;
mod programs;
mod real_machines;
mod scenarios;
mod simulated;
mod traces;
