//! Answers to other nodes' requests.
