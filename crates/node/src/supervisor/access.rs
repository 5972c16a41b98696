//! How every thread but the writer reaches the store. No lock here is ever held across a read or a
//! write.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender};
use larkspur_chain::TrustedHeader;
use larkspur_serve::{RecentPieces, answer_while_joining, answer_within};
use larkspur_store::{Error, Reader, Result, View};
use larkspur_sync::{
    ChainReader, Checkpoint, Event, HeaderLogJob, ReadAhead, ReadSketches, Ready, Verify,
};
use larkspur_trie::VerifiedNodes;
use larkspur_wire::{Answer, Encoding, Request, Response};
use parking_lot::RwLock;
use tracing::{info, warn};

use super::DamageReports;

/// A handle to the store for jobs, reads and peers' requests, on any thread.
pub struct Access {
    state: RwLock<State>,
    tell: Box<dyn Fn(Event) + Send + Sync>,
    recent_piece_bytes: usize,
}

#[derive(Default)]
struct State {
    /// Present from when the store is open until it fails.
    reader: Option<Reader>,
    /// What has been served from this opening of it.
    recent_pieces: Arc<RecentPieces>,
    /// Why it is not open, or is about to be closed.
    failure: Option<Error>,
    /// Whether its files have been checked, or the last stop was clean.
    is_checked: bool,
    /// The files of the block log and the undo log in which the last scrub found damage.
    damaged_side_logs: Vec<String>,
    /// The engine's permission to answer from this opening of it.
    ready: Arc<OnceLock<Ready>>,
    /// Dropped to wake those who wait on [`Access::ending`].
    waiters: Vec<Sender<()>>,
}

impl Access {
    /// `tell` passes an event on to the engine, in order.
    pub fn new(tell: impl Fn(Event) + Send + Sync + 'static) -> Self {
        Self { state: RwLock::default(), tell: Box::new(tell), recent_piece_bytes: 0 }
    }

    /// The same, but it keeps this much of the pieces that it has sent, to send them again.
    pub fn keeping_pieces(self, recent_piece_bytes: usize) -> Self {
        Self { recent_piece_bytes, ..self }
    }

    /// Whether the store is open and has not failed.
    pub fn is_open(&self) -> bool {
        self.state.read().reader.is_some()
    }

    /// A channel that is disconnected when the store fails, or at [`Self::end_waits`]. Call this
    /// first and check for either afterwards, or the wake-up can be missed.
    pub fn ending(&self) -> Receiver<()> {
        let (sender, receiver) = crossbeam_channel::bounded(0);
        self.state.write().waiters.push(sender);
        receiver
    }

    /// Disconnects every such channel.
    pub fn end_waits(&self) {
        self.state.write().waiters.clear();
    }

    /// Why it is not open, unless it has yet to be opened.
    pub fn failure(&self) -> Option<Error> {
        self.state.read().failure.clone()
    }

    /// Whether the last stop was clean, or [`Self::check_files`] has ended. Until then nothing is answered.
    pub fn is_checked(&self) -> bool {
        self.state.read().is_checked
    }

    /// Whether others may be given what it holds.
    pub fn is_ready(&self) -> bool {
        self.state.read().ready.get().is_some()
    }

    /// The store, whether or not it is ready.
    pub fn reader(&self) -> Option<Reader> {
        self.state.read().reader.clone()
    }

    /// The root at which the node is synced at `unix_ms`, if it is.
    pub fn synced(&self, unix_ms: u64) -> Option<(TrustedHeader, View)> {
        let state = self.state.read();
        state.ready.get()?.synced(state.reader.as_ref()?, unix_ms)
    }

    /// The answer to a peer's request. It stops looking for more after `time`.
    pub fn answer(
        &self,
        chain: &ChainReader,
        request: &Request,
        encoding: Encoding,
        time: Duration,
    ) -> Answer {
        if let Some(answer) = chain.answer(request) {
            return answer.into();
        }
        let state = self.state.read();
        let is_ready = state.ready.get().is_some();
        let may_answer = is_ready || state.is_checked;
        let reader = if may_answer { state.reader.clone() } else { None };
        let recent = state.recent_pieces.clone();
        drop(state);
        let Some(reader) = reader else { return Response::refusal(request).into() };
        let heard = chain.heard_head().map_or(0, |head| head.number);
        let applied = reader.latest().map_or(u64::MAX, |(header, _)| header.number);
        reader.set_is_behind(heard.saturating_sub(applied) > 1);
        let answer = if is_ready { answer_within } else { answer_while_joining };
        answer(&reader, &recent, request, encoding, time).unwrap_or_else(|error| {
            self.read_failed(&error);
            Response::refusal(request).into()
        })
    }

    /// Lets peers have pieces of the download. See [`Reader::share`].
    pub fn share(&self, pivot: u64, nodes: VerifiedNodes) {
        if let Some(reader) = self.reader() {
            reader.share(pivot, nodes);
        }
    }

    /// A read that fails for another reason than damage costs only its own answer.
    pub fn read_failed(&self, error: &Error) {
        match error {
            Error::Damaged(_) => self.fail(error.clone()),
            _ => warn!("a read failed: {error}"),
        }
    }

    /// Verifies a reply.
    pub fn verify(&self, verify: Verify) {
        self.run(|reader| Ok(Some(Event::Verified(verify.run(reader)))));
    }

    /// Reads the store for a heal.
    pub fn sketch(&self, sketches: ReadSketches) {
        self.run(|reader| Ok(Some(Event::Sketched(sketches.run(reader)?))));
    }

    /// Reads the pages that a block will change.
    pub fn read_ahead(&self, job: ReadAhead) {
        self.run(|reader| Ok(Some(Event::ReadAhead(job.run(reader)))));
    }

    /// Writes and reads the header log.
    pub fn use_header_log(&self, job: HeaderLogJob) {
        self.run(|reader| Ok(Some(Event::HeadersLogged(job.run(reader)))));
    }

    /// Makes the finished writes durable.
    pub fn checkpoint(&self, checkpoint: Checkpoint) {
        self.run(|reader| checkpoint.run(reader).map(|()| Some(Event::Checkpointed)));
    }

    /// After an unclean stop, reads the files that a crash can have harmed and those without parity. The scrub reads
    /// the rest. It gives up when `go_on` returns false.
    pub fn check_files(&self, go_on: impl Fn() -> bool) {
        self.run(|reader| {
            if !self.is_checked() {
                if !reader.check_files(go_on)? {
                    return Ok(None);
                }
                info!(
                    "the last stop was unclean; the newest files have been checked, and none is damaged"
                );
                self.state.write().is_checked = true;
            }
            Ok(Some(Event::FilesChecked))
        });
    }

    /// Finds the older blocks that are kept for peers. `go_on` may wait.
    pub fn load_old_blocks(&self, go_on: impl Fn() -> bool) {
        self.run(|reader| reader.load_old_blocks(go_on).map(|()| None));
    }

    /// Reads every file, to find rot in data that nobody asks for. `go_on` may wait.
    pub fn scrub(&self, go_on: impl Fn() -> bool) {
        self.run(|reader| {
            reader.make_parity(&go_on)?;
            if reader.scrub(&go_on)? {
                rehearse_opening(reader, &go_on)?;
                reader.scrub_parity(&go_on)?;
                self.report_side_logs(reader.scrub_side_logs(&go_on)?);
            }
            Ok(None)
        });
    }

    /// Warns of each of these `damaged` files, unless the last pass has.
    fn report_side_logs(&self, damaged: Vec<String>) {
        let known = std::mem::replace(&mut self.state.write().damaged_side_logs, damaged.clone());
        for name in damaged.iter().filter(|name| !known.contains(name)) {
            warn!(
                "the store's file `{name}` is damaged; the state is whole, but some saved blocks or earlier roots are lost. Check the disk"
            );
        }
    }

    /// Reads every file for damage that a command has met, and clears the `reports` once all is read and sound.
    pub fn find_reported_damage(&self, reports: &DamageReports, go_on: impl Fn() -> bool) {
        self.run(|reader| {
            if read_for_reported_damage(reader, go_on)? {
                reports.clear();
            }
            Ok(None)
        });
    }

    /// Runs a job, unless the store has been closed by now. Its reader keeps the store from being
    /// opened again until its event has been passed on.
    fn run(&self, job: impl FnOnce(&Reader) -> Result<Option<Event>>) {
        let Some(reader) = self.reader() else { return };
        match job(&reader) {
            Ok(Some(event)) => self.tell(event),
            Ok(None) => {}
            Err(error) => self.fail(error),
        }
    }

    pub(super) fn tell(&self, event: Event) {
        (self.tell)(event);
    }

    pub(super) fn open(&self, reader: Reader, is_checked: bool) -> Arc<OnceLock<Ready>> {
        let recent_pieces = Arc::new(RecentPieces::new(self.recent_piece_bytes));
        let state = State { reader: Some(reader), recent_pieces, is_checked, ..State::default() };
        let ready = state.ready.clone();
        *self.state.write() = state;
        ready
    }

    pub(super) fn fail(&self, error: Error) {
        self.end(Some(error));
    }

    /// Takes the store away from everyone at once.
    pub(super) fn end(&self, failure: Option<Error>) {
        let mut state = self.state.write();
        if let Some(reader) = state.reader.take() {
            state.failure = failure;
            state.waiters.clear();
            // Dropping the last reader can wait for the disk, so the lock is released first.
            drop(state);
            drop(reader);
        }
    }

    /// Ends an opening. Returns its failure, or else whether its files were checked.
    pub(super) fn close(&self) -> Result<bool> {
        let mut state = self.state.write();
        let next = State { failure: state.failure.clone(), ..State::default() };
        let last = std::mem::replace(&mut *state, next);
        drop(state);
        last.failure.map_or(Ok(last.is_checked), Err)
    }

    pub(super) fn set_failure(&self, failure: Error) {
        self.state.write().failure = Some(failure);
    }
}

/// Reads all that a command does, which begins with an opening. Returns false if `go_on` has ended that.
pub(super) fn read_for_reported_damage(reader: &Reader, go_on: impl Fn() -> bool) -> Result<bool> {
    warn!("a command has met damage in the store; its files are being read to find that");
    rehearse_opening(reader, &go_on)?;
    // What that has found may be a live record.
    reader.scrub(&go_on)
}

/// Reads what only an opening needs.
fn rehearse_opening(reader: &Reader, go_on: impl Fn() -> bool) -> Result<()> {
    let damaged = reader.rehearse_opening(go_on)?;
    for name in &damaged {
        warn!(
            "the store's file `{name}` is damaged; nothing of the state is lost, and the store will do without it"
        );
    }
    Ok(())
}
