//! Ranges of accounts and of slots, with their proofs.
//!
//! A range ends with the first leaf at or past the end of its span, or with its tree, or where the
//! budget does. Its proof covers the key at which it was asked to start and its last leaf.

use alloy_primitives::{B256, Bytes};
use larkspur_store::{Cursor, Error, InlineSlots, Reach, Scanned, View};
use larkspur_trie::{Account, Span, SplitKey, Tree, Value, head};
use larkspur_wire::{Answer, Encoding, Inline};

use crate::budget::{Budget, CLOCK_BYTES};
use crate::sink::Sink;

/// The largest storage tree that travels with its account. At about 12 KB, asking for it apart
/// would cost under 1% more, and a larger one would be read this far in vain.
const MAX_INLINE_SLOTS: usize = 256;

/// A tree whose pages are larger than this has more slots than that, and is not read to find out.
pub(crate) const MAX_INLINE_PAGE_BYTES: u64 = 18 << 10;

/// The first accounts of `span`. In the packed encoding, small storage trees go with them.
pub(crate) fn accounts<S: Sink>(
    view: &View,
    span: Span,
    known: u8,
    encoding: Encoding,
    mut budget: Budget,
) -> Result<Answer, Error> {
    let mut cursor = view.cursor();
    let mut reply = Accounts::<S>::new(encoding, &budget);
    let mut storage = view.cursor();
    let end = SplitKey::from(&span.last);
    let mut failure = None;
    let mut goes_on = true;
    let scanned = cursor.scan_accounts(
        budget.reach(span),
        #[inline(always)]
        |key, value, beside| {
            if !goes_on {
                return false;
            }
            let storage = (!end.precedes(key)).then_some(&mut storage);
            if let Err(error) = reply.add((key, value, beside), storage, &mut budget) {
                failure = Some(error);
                return false;
            }
            goes_on = key.precedes(end) && !budget.is_spent();
            true
        },
    )?;
    failure.map_or(Ok(()), Err)?;
    // A whole tree would need no proof, but go-ethereum takes no accounts without one.
    let proof = prove(&mut cursor, Tree::Accounts, span.first, scanned.last, known)?;
    Ok(reply.with_proof(proof))
}

/// The accounts of an answer, and the storage that travels with them.
pub(crate) struct Accounts<S> {
    sink: S,
    pub count: u32,
    pub inline: Vec<Inline>,
    encoding: Encoding,
}

impl<S: Sink> Accounts<S> {
    pub(crate) fn new(encoding: Encoding, budget: &Budget) -> Self {
        let room = budget.bytes_left_in_tree();
        let slot_room = if encoding == Encoding::Packed { room } else { 0 };
        Self {
            sink: S::with_capacity(Some(room), slot_room),
            count: 0,
            inline: Vec::new(),
            encoding,
        }
    }

    /// Adds an account as a scan shows it. Given a cursor for its `storage`, that is added too if it is small.
    #[inline(always)]
    pub(crate) fn add(
        &mut self,
        (key, value, beside): (SplitKey<'_>, Value<'_>, Option<&InlineSlots<'_>>),
        storage: Option<&mut Cursor<'_>>,
        budget: &mut Budget,
    ) -> Result<(), Error> {
        let mut keeps_root = true;
        if Account::has_storage(value.as_slice())
            && self.encoding == Encoding::Packed
            && let Some(storage) = storage
        {
            keeps_root = !self.add_storage(key, beside, storage, budget)?;
        }
        budget.add(size_of::<B256>() + self.sink.push_account(key, value, keeps_root));
        self.count += 1;
        Ok(())
    }

    pub(crate) fn with_proof(self, proof: Vec<Bytes>) -> Answer {
        self.sink.into_accounts(self.inline, proof)
    }

    /// Adds the storage of the next `account` if it is small, and returns whether it was.
    #[inline(never)]
    fn add_storage(
        &mut self,
        account: SplitKey<'_>,
        beside: Option<&InlineSlots<'_>>,
        storage: &mut Cursor<'_>,
        budget: &mut Budget,
    ) -> Result<bool, Error> {
        if let Some(slots) = beside {
            slots.scan(
                #[inline(always)]
                |key, value| self.sink.push_slot(key, value),
            )?;
            budget.looked_up_in_page();
        } else {
            let bytes = storage.small_tree_bytes(Tree::Storage(account.join()))?;
            if bytes.is_some_and(|bytes| bytes <= MAX_INLINE_PAGE_BYTES) {
                let mut run = SlotRun::new(&mut self.sink, account.join(), usize::MAX, budget);
                run.add(storage, Span::ALL, End::InSpan)?;
            }
            budget.looked_up();
        }
        let (count, bytes) = self.sink.run_size();
        if count == 0 || count > MAX_INLINE_SLOTS {
            self.sink.clear_run();
            return Ok(false);
        }
        budget.add(bytes);
        self.inline.push(Inline { account: self.count, slots: self.sink.end_run() as u32 });
        Ok(true)
    }
}

/// Which slot is the last that a span may have.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum End {
    /// The last inside it.
    InSpan,
    /// The first at or past its end.
    PastSpan,
}

/// The slots of one tree, as they are added to the open run of a sink.
pub(crate) struct SlotRun<'a, S> {
    sink: &'a mut S,
    account: B256,
    /// The slot that passes this many bytes is the last.
    room: usize,
    budget: &'a Budget,
}

impl<'a, S: Sink> SlotRun<'a, S> {
    pub(crate) fn new(sink: &'a mut S, account: B256, room: usize, budget: &'a Budget) -> Self {
        Self { sink, account, room, budget }
    }

    pub(crate) fn is_full(&self) -> bool {
        self.sink.run_size().1 > self.room
    }

    pub(crate) fn push(&mut self, key: &B256, value: &[u8]) {
        self.sink.push_slot(key.into(), value.into());
    }

    /// Adds the first slots of `span`. It looks at one more than it takes, which spares the proof of a
    /// tree that just fits. Slots past an [`End::InSpan`] do not count as refused.
    pub(crate) fn add(
        &mut self,
        cursor: &mut Cursor<'_>,
        span: Span,
        end: End,
    ) -> Result<Scanned, Error> {
        let mut limits = Limits {
            last: span.last,
            end,
            room: self.room,
            budget: self.budget,
            clock_at: CLOCK_BYTES,
            is_past_span: false,
        };
        let sink = &mut *self.sink;
        let reach = Reach { span, bytes: self.room.saturating_sub(sink.run_size().1) };
        let end_head = head(&span.last);
        // The limits are looked at only near the end of the span, and once these bytes have been taken.
        let mut unchecked_bytes = -1;
        let mut scanned = cursor.scan_slots(self.account, reach, {
            let limits = &mut limits;
            #[inline(always)]
            move |key, value| {
                if unchecked_bytes < 0 || key.head >= end_head {
                    let Some(bytes) = limits.check(key, sink.run_size().1) else { return false };
                    unchecked_bytes = bytes as isize;
                }
                sink.push_slot(key, value);
                unchecked_bytes -= (size_of::<B256>() + value.as_slice().len()) as isize;
                true
            }
        })?;
        scanned.took_all |= limits.is_past_span && end == End::InSpan;
        Ok(scanned)
    }
}

/// All that can end a [`SlotRun`].
struct Limits<'a> {
    last: B256,
    end: End,
    room: usize,
    budget: &'a Budget,
    /// At how many bytes the clock is read next.
    clock_at: usize,
    is_past_span: bool,
}

impl Limits<'_> {
    /// If `key` may follow `bytes` of slots, how many more bytes may be taken before the next check.
    #[cold]
    fn check(&mut self, key: SplitKey<'_>, bytes: usize) -> Option<usize> {
        self.is_past_span |= self.end == End::InSpan && key.join() > self.last;
        if self.is_past_span || bytes > self.room {
            return None;
        }
        if bytes >= self.clock_at {
            if self.budget.is_late() {
                return None;
            }
            self.clock_at = bytes + CLOCK_BYTES;
        }
        self.is_past_span = key.join() >= self.last;
        Some(self.room.min(self.clock_at) - bytes)
    }
}

/// The storage of the first of `accounts`. `span` and `known` are of the first tree, and only the
/// last has a proof. By snap the answer is empty if it comes to an account that the state lacks.
pub(crate) fn storage<S: Sink>(
    view: &View,
    accounts: &[B256],
    mut span: Span,
    mut known: u8,
    encoding: Encoding,
    mut budget: Budget,
) -> Result<Answer, Error> {
    let mut cursor = view.cursor();
    let mut sink = S::with_capacity(None, budget.bytes_left_in_tree());
    let mut counts = Vec::new();
    let mut proof = Vec::new();
    for account in accounts {
        let mut run = SlotRun::new(&mut sink, *account, budget.bytes_left_in_tree(), &budget);
        let Scanned { last, took_all } = run.add(&mut cursor, span, End::PastSpan)?;
        if encoding == Encoding::Snap && last.is_none() && cursor.account(account)?.is_none() {
            return Ok(S::with_capacity(None, 0).into_storage(Vec::new(), Vec::new()));
        }
        let is_past_span = last.is_some_and(|key| key >= span.last);
        // No key can follow the last of all, so a tree that has it is whole.
        let cut = !took_all || (is_past_span && span.last != Span::ALL.last);
        budget.add(sink.run_size().1);
        budget.looked_up();
        counts.push(sink.end_run() as u32);
        if cut || span.first != B256::ZERO {
            proof = prove(&mut cursor, Tree::Storage(*account), span.first, last, known)?;
            break;
        }
        if budget.is_spent() {
            break;
        }
        span = Span::ALL;
        known = 0;
    }
    Ok(sink.into_storage(counts, proof))
}

/// The proof of a range, less the first `known` nodes on the path to `first`. One node always stays,
/// because an answer without any is a refusal or a whole tree.
fn prove(
    cursor: &mut Cursor,
    tree: Tree,
    first: B256,
    last: Option<B256>,
    known: u8,
) -> Result<Vec<Bytes>, Error> {
    let mut proof = cursor.prove(tree, &[first, last.unwrap_or(first)])?;
    proof.drain(..proof.len().saturating_sub(1).min(known.into()));
    Ok(proof)
}
