//! Each rule passes a true record, and fails when one thing in it is made false.

mod refetching;
mod visits;
