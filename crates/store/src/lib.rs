//! Pages, recent roots, debts and checkpoints.
