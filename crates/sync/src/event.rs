//! What the engine is told, and what it asks for.

use std::sync::mpsc::SyncSender;
use std::time::Duration;

use larkspur_chain::{Header, TrustedHeader};
use larkspur_store::{Result, Store};
use larkspur_trie::VerifiedNodes;
use larkspur_wire::{PeerId, Raw, Reputation};

use crate::chain::Voting;
use crate::jobs::{
    BlockRead, Checkpoint, HeaderLogJob, LoggedHeaders, ReadAhead, ReadSketches, Sketches,
    Verified, Verify, Write, WriteResult,
};
use crate::peers::Connection;
use crate::phase::{Ready, Submission};
use crate::resume::Resume;

/// Something that happened.
#[derive(Debug)]
pub enum Event {
    /// The store is open. Until then the engine only listens.
    Opened(Resume),
    /// The store has failed, and will be opened again. The results of earlier jobs must not be
    /// reported after this.
    Closed,
    /// The open store's files are known to be sound, or the operator does not want that waited for. After an
    /// unclean stop it may take a while, during which the sync goes on.
    FilesChecked,
    /// A peer has connected.
    Connected(PeerId, Connection),
    /// A peer that has connected speaks eth/71 or later, and so can be asked for access lists.
    ServesAccessLists(PeerId),
    /// A peer that has connected speaks lark/3 or later, and so can be asked for headers by hash.
    SpeaksLark3(PeerId),
    /// The key exchange with a peer that has just connected took this long, so it is no further away.
    HandshakeTime(PeerId, Duration),
    /// A peer has connected that speaks snap/2 in place of snap/1. It can be asked for access lists, and not for trie nodes.
    ConnectedBySnap2(PeerId, Connection),
    /// A peer that has connected may answer for a vote: it is [named](crate::Config::named_peers), or is
    /// [remembered](crate::Config::remembered_peers) by a node that names none.
    Witness {
        /// Its connection.
        peer: PeerId,
        /// Its id, which the handshake has proved.
        node: alloy_primitives::B256,
        /// Whether it can be asked where its chain ends.
        speaks_lark_4: bool,
    },
    /// A peer has gone.
    Disconnected(PeerId),
    /// A peer has broken the protocol as described, in a message that the engine was not given. It may have gone.
    Breach(PeerId, String),
    /// A peer sent anything but a request.
    Message(PeerId, Raw),
    /// So many bytes have come of a message from a peer that owes a reply. It is said about once a [`TICK`](crate::TICK).
    Arriving(PeerId, usize),
    /// We are not reading the rest of such a message just now, so the silence is not the peer's. It is said as often.
    NotReading(PeerId),
    /// The operator's root source has a new head. Its ancestors are kept only if it links to them, so
    /// any that were skipped should come first. One below an earlier head must be of another branch.
    Header(TrustedHeader),
    /// The same for a head and the ancestors that were skipped, oldest first. None of those passes for the head.
    Branch(Vec<TrustedHeader>),
    /// A validator has handed in a block.
    Submitted(Submission),
    /// The operator vouches that the chain has not gone past this block. The answer is how the node votes now, or else
    /// the number of the other block that it is at.
    GoOn(u64, SyncSender<std::result::Result<Voting, Option<u64>>>),
    /// A validator has handed in headers, oldest first, that may link its blocks to the highest header. They need no
    /// signatures, since they count only where a trusted hash leads to them.
    Links(Vec<Header>),
    /// A [`Job::Verify`] is done.
    Verified(Verified),
    /// A [`Job::Sketch`] is done.
    Sketched(Sketches),
    /// The [`Job::ReadAhead`] is done.
    ReadAhead(BlockRead),
    /// The [`Job::HeaderLog`] is done.
    HeadersLogged(LoggedHeaders),
    /// The oldest [`Job::Write`] is done.
    Written(WriteResult),
    /// The [`Job::Checkpoint`] is done.
    Checkpointed,
}

/// Something for the caller to do.
#[derive(Debug)]
pub enum Action {
    /// Send a message.
    Send(PeerId, Raw),
    /// Run a job, and pass its event to a later step.
    Run(Job),
    /// Our opinion of a peer has changed. A liar should be disconnected, and kept out even if it has gone already.
    ReportPeer(PeerId, Reputation),
    /// A peer that was reported as a liar is proven not to have been one. It should be let in again.
    Pardon(PeerId),
    /// A peer has done harm that an operator would want to know of.
    Blame(PeerId, Offence),
    /// Whether more and better peers should be looked for.
    NeedPeers(bool),
    /// The last complete root is not fresh, so even the useful peers may all lag. It is said only once.
    Stale,
    /// From now until the store is closed, answer peers' requests that name a root, and answer reads while
    /// [`Ready::synced`] gives a root. Until now, refuse both.
    Ready(Ready),
    /// Keep what fellows need to be passed pieces of this pivot, even before [`Action::Ready`]. It is said
    /// at each fresh pivot while there are fellow joiners. See [`Reader::share`](larkspur_store::Reader::share).
    Share {
        /// The pivot's number.
        pivot: u64,
        /// The trie nodes that the engine has verified, and goes on adding to.
        nodes: VerifiedNodes,
    },
}

/// The harm that a peer has done.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Offence {
    /// It sent something false or malformed, as described.
    Lie(String),
    /// It kept a task for this long without advancing it, while other peers were idle. The task has
    /// been given to them. An honest peer that is slow or behind does this too.
    Stall(Duration),
}

/// Work for the processor or the disk. If a job fails, the store must be closed and opened again.
#[derive(Debug)]
pub enum Job {
    /// Verifies a reply. Any number may run at once, in any order.
    Verify(Verify),
    /// Reads the store for a heal. Any number may run at once, in any order.
    Sketch(ReadSketches),
    /// Waits for the disk to read the pages of a block. It may run beside any other job, and should not hold one up.
    ReadAhead(ReadAhead),
    /// Writes and reads the header log. It may run beside any other job.
    HeaderLog(HeaderLogJob),
    /// Changes the store. Writes must run one at a time, in the order given.
    Write(Write),
    /// Makes the finished writes durable. Later writes may run meanwhile.
    Checkpoint(Checkpoint),
}

impl Job {
    /// Runs the job on the calling thread. A caller that has a thread for each kind of job calls
    /// that kind's own `run` instead.
    pub fn run(self, store: &mut Store) -> Result<Event> {
        match self {
            Self::Verify(verify) => Ok(Event::Verified(verify.run(&store.reader()))),
            Self::Sketch(sketch) => sketch.run(&store.reader()).map(Event::Sketched),
            Self::ReadAhead(job) => Ok(Event::ReadAhead(job.run(&store.reader()))),
            Self::HeaderLog(job) => Ok(Event::HeadersLogged(job.run(&store.reader()))),
            Self::Write(write) => {
                write.make_room(store, || true)?;
                write.run(store).map(Event::Written)
            }
            Self::Checkpoint(checkpoint) => {
                checkpoint.run(&store.reader()).map(|()| Event::Checkpointed)
            }
        }
    }
}
