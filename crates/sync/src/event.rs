//! What the engine is told, and what it asks for.

use std::ops::RangeInclusive;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::TrustedHeader;
use larkspur_store::{Debt, Gaps, Store};
use larkspur_wire::Raw;

use crate::{Check, Checked, PeerId, Reputation, Stored, Write};

/// Something that happened.
#[derive(Debug)]
pub enum Event {
    /// The store is open. Until then the engine only gossips.
    Opened(Resume),
    /// The store has failed, and will be opened again. Results of earlier writes and checkpoints
    /// must not be reported after this.
    Closed,
    /// The roots that the store holds are now served, or no longer, and so are to be announced.
    Serving(bool),
    /// A peer has connected.
    Connected {
        /// Its connection.
        peer: PeerId,
        /// Whether it speaks lark/1 as well as snap/1.
        lark: bool,
    },
    /// A peer has gone.
    Disconnected(PeerId),
    /// A peer sent anything but a request.
    Message(PeerId, Raw),
    /// A header has come from the operator's root source, or with its block from a validator.
    Header(TrustedHeader, Option<Bytes>),
    /// An [`Action::Check`] has been run.
    Checked(Checked),
    /// The oldest [`Action::Write`] has been run.
    Stored(Stored),
    /// The [`Action::Checkpoint`] is done.
    Checkpointed,
}

/// Something for the caller to do.
#[derive(Debug)]
pub enum Action {
    /// Send a message.
    Send(PeerId, Raw),
    /// Run this on any thread, and report [`Event::Checked`].
    Check(Check),
    /// Run this after the writes before it, and report [`Event::Stored`].
    Write(Write),
    /// Make the reported writes durable, and report [`Event::Checkpointed`].
    Checkpoint,
    /// Our opinion of a peer has changed. A liar should lose its place.
    Judge(PeerId, Reputation),
    /// Whether more and better peers should be looked for.
    Hungry(bool),
}

/// Where a store stands. It is all that the engine needs to carry on after any kind of stop.
#[derive(Debug)]
pub struct Resume {
    pub(crate) root: B256,
    pub(crate) head: Option<TrustedHeader>,
    pub(crate) held: Option<RangeInclusive<u64>>,
    pub(crate) gaps: Gaps,
    pub(crate) debts: Vec<(B256, Debt)>,
    pub(crate) stored_bytes: u64,
}

impl Resume {
    /// Where `store` stands.
    pub fn of(store: &Store) -> Self {
        Self {
            root: store.root(),
            head: store.head(),
            held: store.reader().held_numbers(),
            gaps: store.gaps().clone(),
            debts: store.debts().map(|(account, debt)| (*account, debt.clone())).collect(),
            stored_bytes: store.stored_bytes(),
        }
    }
}
