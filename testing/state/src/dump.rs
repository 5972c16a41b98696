//! A scenario's state and blocks as a stream, for other clients to load.
//!
//! The stream is RLP lists, each starting with a tag. Keys are hashed keys, and a slot's value is
//! its bytes without leading zeros.
//!
//! | list | meaning |
//! |---|---|
//! | `[0, code]` | a code; all come first |
//! | `[1, [[key, value], …]]` | up to 4,096 slots of the next account, ascending |
//! | `[2, key, nonce, balance, code hash]` | an account, after its slots; ascending |
//! | `[3, root]` | the end of the first state |
//! | `[4, number, [code, …], [change, …]]` | a block |
//!
//! A change is `[key, wipe, [nonce, balance, code hash], [[key, value], …]]`. An empty third item
//! deletes the account, and an empty value the slot.

use std::io::{self, Write};

use alloy_primitives::B256;
use alloy_rlp::Encodable;
use larkspur_chain::rlp::put_list;
use larkspur_chain::{AccountState, Block};

use super::oracle::Oracle;
use super::{Model, Part};

/// The most slots in one list, so that a reader needs little memory.
const MAX_RUN: usize = 4_096;

/// Writes the first state of `model`, and then so many `blocks`.
pub fn write(mut model: Model, blocks: u64, mut sink: impl Write) -> io::Result<()> {
    let mut record = Vec::new();
    let mut send = |tag: u8, fields: &dyn Fn(&mut Vec<u8>)| {
        record.clear();
        put_list(&mut record, |out| {
            tag.encode(out);
            fields(out);
        });
        sink.write_all(&record)
    };
    let mut oracle = Oracle::default();
    model.genesis().stream(|part| {
        oracle.take(part);
        match part {
            Part::Code(code) => send(0, &|out| code.encode(out)),
            Part::Slots(_, slots) => (0..slots.len()).step_by(MAX_RUN).try_for_each(|first| {
                send(1, &|out| put_slots(slots.slice(first..slots.len()).take(MAX_RUN), out))
            }),
            Part::Account(key, state) => send(2, &|out| {
                key.encode(out);
                put_state(state, out);
            }),
        }
    })?;
    let root = oracle.root();
    send(3, &|out| root.encode(out))?;
    for number in 1..=blocks {
        let block = model.advance();
        send(4, &|out| put_block(number, &block, out))?;
    }
    sink.flush()
}

fn put_state(state: &AccountState, out: &mut Vec<u8>) {
    state.nonce.encode(out);
    state.balance.encode(out);
    state.code_hash.encode(out);
}

fn put_slots<'a>(slots: impl Iterator<Item = (&'a B256, &'a [u8])>, out: &mut Vec<u8>) {
    put_list(out, |out| {
        for (key, value) in slots {
            alloy_rlp::encode_list::<_, [u8]>(&[key.as_slice(), value], out);
        }
    });
}

fn put_block(number: u64, block: &Block, out: &mut Vec<u8>) {
    number.encode(out);
    block.codes.encode(out);
    put_list(out, |out| {
        for change in &block.accounts {
            put_list(out, |out| {
                change.key.encode(out);
                change.wipe.encode(out);
                put_list(out, |out| change.state.iter().for_each(|state| put_state(state, out)));
                put_slots(change.slots.iter(), out);
            });
        }
    });
}
