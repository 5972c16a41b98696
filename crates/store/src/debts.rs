//! Debts: the accounts whose storage or code does not match them yet.
//!
//! An account without a debt has, locally, exactly the storage and code that it names. So what its
//! local storage root is can always be told without reading the tree.

use std::cmp::Ordering;
use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::B256;
use alloy_primitives::map::B256Map;
use alloy_rlp::{BufMut, Decodable, EMPTY_STRING_CODE, Encodable, Header};
use larkspur_trie::{EMPTY_ROOT, Span, head};

use crate::Gaps;

/// What an account names and the store does not have.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Debt {
    /// The storage root that the account names.
    pub storage_root: B256,
    /// The root of the slots that are stored.
    pub local_root: B256,
    /// The slots still to download. Once there are none, roots that differ call for healing.
    pub gaps: Gaps,
    /// The hash of its code, if that is missing.
    pub code: Option<B256>,
}

impl Debt {
    /// What is owed for an account that has this storage locally, if anything is. A download that
    /// the `earlier` debt had begun goes on where it was.
    pub(crate) fn owed(
        storage_root: B256,
        local_root: B256,
        code: Option<B256>,
        earlier: Option<&Self>,
    ) -> Option<Self> {
        let gaps = if storage_root == local_root {
            Gaps::default()
        } else if let Some(earlier) = earlier
            && !earlier.gaps.is_empty()
        {
            earlier.gaps.clone()
        } else if local_root == EMPTY_ROOT {
            Gaps::all()
        } else {
            Gaps::default()
        };
        let debt = Self { storage_root, local_root, gaps, code };
        (debt.owes_storage() || code.is_some()).then_some(debt)
    }

    /// Whether the stored slots are not the account's.
    pub fn owes_storage(&self) -> bool {
        self.storage_root != self.local_root
    }

    fn fields(&self) -> impl Iterator<Item = &dyn Encodable> {
        let fields: [Option<&dyn Encodable>; 4] = [
            Some(if self.storage_root == EMPTY_ROOT { b"" } else { &self.storage_root }),
            Some(if self.local_root == EMPTY_ROOT { b"" } else { &self.local_root }),
            Some(if self.gaps.spans() == [Span::ALL] { b"" } else { &self.gaps }),
            self.code.as_ref().map(|code| code as _),
        ];
        fields.into_iter().flatten()
    }

    fn payload_length(&self) -> usize {
        self.fields().map(Encodable::length).sum()
    }
}

/// A list of its fields, without the code if that is not missing. Nearly every debt has an empty root, or all
/// keys as its gaps, and the empty string stands for those. Format 10 spells them out.
impl Encodable for Debt {
    fn encode(&self, out: &mut dyn BufMut) {
        Header { list: true, payload_length: self.payload_length() }.encode(out);
        self.fields().for_each(|field| field.encode(out));
    }

    fn length(&self) -> usize {
        Header { list: true, payload_length: self.payload_length() }.length_with_payload()
    }
}

impl Decodable for Debt {
    fn decode(input: &mut &[u8]) -> alloy_rlp::Result<Self> {
        let fields = &mut Header::decode_bytes(input, true)?;
        let debt = Self {
            storage_root: unless_empty(fields)?.unwrap_or(EMPTY_ROOT),
            local_root: unless_empty(fields)?.unwrap_or(EMPTY_ROOT),
            gaps: unless_empty(fields)?.unwrap_or_else(Gaps::all),
            code: if fields.is_empty() { None } else { Some(B256::decode(fields)?) },
        };
        if fields.is_empty() { Ok(debt) } else { Err(alloy_rlp::Error::UnexpectedLength) }
    }
}

fn unless_empty<T: Decodable>(fields: &mut &[u8]) -> alloy_rlp::Result<Option<T>> {
    if let [EMPTY_STRING_CODE, rest @ ..] = fields {
        *fields = rest;
        return Ok(None);
    }
    T::decode(fields).map(Some)
}

/// An account's debt after a write.
#[derive(Debug)]
pub struct DebtChange {
    /// The account's key.
    pub account: B256,
    /// What it owes now.
    pub debt: Option<Debt>,
    /// Whether the account itself was among the leaves written.
    pub proven: bool,
}

/// A hash in its usual order. The order of [`B256`] itself calls `memcmp`, and a download opens and closes
/// hundreds of thousands of debts on the writer's thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Key(B256);

impl Ord for Key {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        head(&self.0).cmp(&head(&other.0)).then_with(|| self.0.cmp(&other.0))
    }
}

impl PartialOrd for Key {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// All open debts. There are only as many as the sync engine lets accounts run ahead.
#[derive(Debug, Default)]
pub(crate) struct Debts {
    open: BTreeMap<Key, Debt>,
    /// For each missing code, the accounts that wait for it.
    waiting: B256Map<Waiting>,
}

/// One account or more. A state can have millions of codes that only one names, and those allocate nothing.
#[derive(Debug)]
struct Waiting {
    one: Key,
    others: BTreeSet<Key>,
}

impl Debts {
    pub(crate) fn get(&self, account: &B256) -> Option<&Debt> {
        self.open.get(&Key(*account))
    }

    /// By ascending account.
    pub(crate) fn iter(&self) -> impl ExactSizeIterator<Item = (&B256, &Debt)> {
        self.open.iter().map(|(Key(account), debt)| (account, debt))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub(crate) fn owes_code(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Opens, changes or closes the debt of `account`.
    pub(crate) fn set(&mut self, account: B256, debt: Option<Debt>) {
        let account = Key(account);
        let code = debt.as_ref().and_then(|debt| debt.code);
        let old = match debt {
            Some(debt) => self.open.insert(account, debt),
            None => self.open.remove(&account),
        };
        let old_code = old.and_then(|old| old.code);
        if code == old_code {
            return;
        }
        if let Some(code) = old_code {
            self.stop_waiting(account, code);
        }
        if let Some(code) = code {
            match self.waiting.entry(code) {
                Entry::Occupied(entry) => _ = entry.into_mut().others.insert(account),
                Entry::Vacant(entry) => {
                    _ = entry.insert(Waiting { one: account, others: BTreeSet::new() })
                }
            }
        }
    }

    fn stop_waiting(&mut self, account: Key, code: B256) {
        let Entry::Occupied(mut entry) = self.waiting.entry(code) else { return };
        let waiting = entry.get_mut();
        if waiting.one != account {
            waiting.others.remove(&account);
        } else if let Some(next) = waiting.others.pop_last() {
            waiting.one = next;
        } else {
            entry.remove();
        }
        if self.waiting.is_empty() {
            self.waiting.shrink_to_fit();
        }
    }

    /// The accounts that wait for `code`, with their debts.
    pub(crate) fn waiting_for(&self, code: B256) -> impl Iterator<Item = (B256, &Debt)> {
        let waiting = self.waiting.get(&code).into_iter();
        let accounts = waiting.flat_map(|it| [&it.one].into_iter().chain(&it.others));
        accounts.map(|account| (account.0, &self.open[account]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NAMED: B256 = B256::repeat_byte(1);
    const OTHER: B256 = B256::repeat_byte(2);

    #[test]
    fn a_debt_is_read_back_from_its_short_form_and_from_that_of_format_10() {
        let mut begun = Gaps::all();
        begun.remove(Span::only(OTHER));
        for (storage_root, local_root, gaps, code, bytes) in [
            (EMPTY_ROOT, EMPTY_ROOT, Gaps::default(), Some(OTHER), 37),
            (NAMED, EMPTY_ROOT, Gaps::all(), None, 36),
            (NAMED, OTHER, begun, Some(OTHER), 235),
        ] {
            let debt = Debt { storage_root, local_root, gaps, code };
            let mut fields: Vec<&dyn Encodable> = vec![&storage_root, &local_root, &debt.gaps];
            if let Some(code) = &code {
                fields.push(code);
            }
            let (short, mut long) = (alloy_rlp::encode(&debt), Vec::new());
            alloy_rlp::encode_list::<_, dyn Encodable>(&fields, &mut long);
            assert_eq!((short.len(), debt.length()), (bytes, bytes));
            for encoded in [short, long] {
                assert_eq!(alloy_rlp::decode_exact(encoded).as_ref(), Ok(&debt));
            }
        }
    }

    #[test]
    fn a_tree_is_downloaded_if_none_of_it_is_there_and_is_otherwise_healed() {
        assert_eq!(Debt::owed(NAMED, NAMED, None, None), None);
        assert_eq!(Debt::owed(NAMED, EMPTY_ROOT, None, None).unwrap().gaps, Gaps::all());
        assert!(Debt::owed(NAMED, OTHER, None, None).unwrap().gaps.is_empty());
    }

    #[test]
    fn a_download_goes_on_where_it_was_until_the_roots_are_equal() {
        let mut begun = Debt::owed(NAMED, EMPTY_ROOT, None, None).unwrap();
        begun.gaps.remove(Span::only(OTHER));
        assert_eq!(Debt::owed(NAMED, OTHER, None, Some(&begun)).unwrap().gaps, begun.gaps);
        let only_code = Debt::owed(NAMED, NAMED, Some(OTHER), Some(&begun)).unwrap();
        assert!(only_code.gaps.is_empty() && !only_code.owes_storage());
    }

    #[test]
    fn a_code_is_owed_until_the_last_account_that_waits_for_it_has_gone() {
        let mut debts = Debts::default();
        for account in (0..4).map(B256::repeat_byte) {
            debts.set(account, Debt::owed(EMPTY_ROOT, EMPTY_ROOT, Some(NAMED), None));
        }
        for account in [0, 1, 3, 2].map(B256::repeat_byte) {
            let waiting = BTreeSet::from_iter(debts.waiting_for(NAMED).map(|(it, _)| it));
            assert!(waiting.iter().eq(debts.iter().map(|(it, _)| it)));
            debts.set(account, None);
        }
        assert!(!debts.owes_code());
    }

    #[test]
    fn an_account_waits_only_for_the_code_of_its_latest_debt() {
        let mut debts = Debts::default();
        for code in [NAMED, OTHER] {
            debts.set(B256::ZERO, Debt::owed(EMPTY_ROOT, EMPTY_ROOT, Some(code), None));
        }
        assert_eq!([NAMED, OTHER].map(|code| debts.waiting_for(code).count()), [0, 1]);
        debts.set(B256::ZERO, None);
        assert!(debts.is_empty() && !debts.owes_code());
    }
}
