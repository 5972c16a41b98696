//! Keeping storage that a joiner still owes out of its pieces.

use alloy_primitives::B256;
use larkspur_trie::{Account, Hasher, Kind, Leaves, Parts};
use larkspur_wire::{Answer, Response};

/// The asker computes an account's storage root from the slots that travel with it. So where those are
/// still owed, they are left out and the account gets its root back.
///
/// For each tree of `answer`, `doubtful` has the root that its account names, unless it is known to be whole.
pub(crate) fn without_owed_storage(answer: Answer, doubtful: &[Option<B256>]) -> Answer {
    if doubtful.iter().all(Option::is_none) {
        return answer;
    }
    let corrected = correct(&answer.response(), doubtful);
    corrected.map_or(answer, Answer::from)
}

/// `None` if nothing is owed.
fn correct(response: &Response, doubtful: &[Option<B256>]) -> Option<Response> {
    let Response::AccountRange { accounts: all_accounts, inline, slots: all_slots, proof } =
        response
    else {
        return None;
    };
    let mut hasher = Hasher::default();
    let mut trees = Vec::new();
    let mut end = 0;
    for (tree, root) in inline.iter().zip(doubtful) {
        let at = end..end + tree.slots as usize;
        end = at.end;
        if root.is_some() {
            hasher.add(Parts { at: at.clone(), ..Parts::of(Kind::Slot, all_slots) }, 0);
        }
        trees.push((*tree, at, *root));
    }
    let hashed = hasher.finish();
    for (index, (.., owed)) in trees.iter_mut().filter(|it| it.2.is_some()).enumerate() {
        owed.take_if(|root| *root == hashed.root(index));
    }
    if trees.iter().all(|(.., owed)| owed.is_none()) {
        return None;
    }

    let mut accounts = Leaves::with_capacity(all_accounts.bytes());
    let mut slots = Leaves::with_capacity(all_slots.bytes());
    let mut inline = Vec::new();
    let mut trees = trees.into_iter().peekable();
    let mut rooted = Vec::new();
    for (index, (key, slim)) in all_accounts.iter().enumerate() {
        match trees.next_if(|(tree, ..)| tree.account as usize == index) {
            Some((_, _, Some(root))) => {
                Account::with_storage_root(slim, &root, &mut rooted);
                accounts.push(*key, &rooted);
            }
            Some((tree, at, None)) => {
                inline.push(tree);
                all_slots.slice(at).for_each(|(slot, value)| slots.push(*slot, value));
                accounts.push(*key, slim);
            }
            None => accounts.push(*key, slim),
        }
    }
    Some(Response::AccountRange { accounts, inline, slots, proof: proof.clone() })
}
