//! A call whose result sums up the rules that it ran under.
//!
//! It runs each instruction and each precompile once, and hashes whether that succeeded, the gas that it took and how
//! much it returned. Another client gives the same result at the same block only if it has those rules too. So the probe
//! shows a fork that nobody has described, and a chain's own changes, as far as they touch one of these three.

use alloy_primitives::{Address, Bytes, U160};
use alloy_rpc_types_eth::{TransactionInput, TransactionRequest};
use revm::bytecode::opcode::{
    ADD, BLOCKHASH, CALL, CALLDATALOAD, CODECOPY, CREATE, DUP1, DUP8, GAS, GT, JUMP, JUMPDEST,
    JUMPI, KECCAK256, MSTORE, PUSH1, PUSH2, PUSH4, PUSH32, RETURN, RETURNDATASIZE, STOP, SUB,
    SWAP1,
};

use crate::Rules;

/// Clients differ in whom they take for the sender of a call that names none.
const SENDER: Address = Address::repeat_byte(0x1a);

/// Twice what the probe takes, and under Osaka's limit for a transaction.
const PROBE_GAS: u64 = 16_000_000;

/// What fails takes all the gas that it is given, and half of all instructions fail.
const INSTRUCTION_GAS: u16 = 30_000;
const PRECOMPILE_GAS: u16 = 60_000;

/// The first word of the result. No other answer is taken for one.
const MARK: [u8; 4] = *b"lark";

/// The probe's memory, in words: a call's input, the hash so far, and the three figures of the last call.
const INPUT: u8 = 0;
const HASH: u8 = 32;
const SUCCESS: u8 = 64;
const GAS_USED: u8 = 96;
const RETURNED: u8 = 128;
const END: u8 = 160;

/// `JUMPDEST`, the instruction, a byte that it may take as an argument, and `STOP`.
const STUB_BYTES: u8 = 4;

/// The probe for a block that should have these `rules`. It uses only instructions that every fork since the merge has.
pub fn probe(rules: Rules) -> TransactionRequest {
    let (helper, stubs) = helper();
    // The first pass finds the length of the code, which is where the helper's own begins.
    let length = body(rules, 0, &helper, stubs).len() as u16;
    let code = [body(rules, length, &helper, stubs), helper].concat();
    TransactionRequest {
        from: Some(SENDER),
        gas: Some(PROBE_GAS),
        input: TransactionInput { input: None, data: Some(code.into()) },
        ..TransactionRequest::default()
    }
}

/// Whether a call that returned `output` was the probe, and ran to its end.
pub fn is_probes_result(output: &Bytes) -> bool {
    output.len() == 64 && output[28..32] == MARK
}

fn push2(value: u16) -> [u8; 3] {
    let [high, low] = value.to_be_bytes();
    [PUSH2, high, low]
}

/// The code that deploys a contract with a stub for each instruction, and the offsets of the first stub and of their end.
/// That contract fills the stack with zeros, and jumps to the offset that it is called with.
fn helper() -> (Vec<u8>, (u16, u16)) {
    let mut code = vec![PUSH1, 0];
    code.extend([DUP1; 20]);
    code.extend([PUSH1, 0, CALLDATALOAD, JUMP]);
    let first = code.len() as u16;
    // A push would swallow the next stubs, and a block's hash may not be at hand.
    for instruction in (0..=u8::MAX).filter(|it| !(PUSH1..=PUSH32).contains(it) && *it != BLOCKHASH)
    {
        code.extend([JUMPDEST, instruction, 0, STOP]);
    }
    let end = code.len() as u16;
    let mut deployment = push2(end).to_vec();
    deployment.extend([DUP1, PUSH1, 12, PUSH1, 0, CODECOPY, PUSH1, 0, RETURN]);
    ([deployment, code].concat(), (first, end))
}

fn body(rules: Rules, helper_at: u16, helper: &[u8], (first, end): (u16, u16)) -> Vec<u8> {
    let length = push2(helper.len() as u16);
    let mut code = [&length[..], &push2(helper_at), &[PUSH1, END, CODECOPY]].concat();
    code.extend(length);
    code.extend([PUSH1, END, PUSH1, 0, CREATE]);

    // The stack has the helper's address and the next stub's offset.
    code.extend(push2(first));
    let start = push2(code.len() as u16);
    code.extend([JUMPDEST, DUP1, PUSH1, INPUT, MSTORE]);
    measure(&mut code, &[DUP8], INSTRUCTION_GAS);
    code.extend([PUSH1, STUB_BYTES, ADD, DUP1]);
    code.extend([&push2(end)[..], &[GT], &start, &[JUMPI]].concat());

    code.extend([PUSH1, 0, PUSH1, INPUT, MSTORE]);
    // Where the fork is only assumed, a call that reaches a chain's own precompile fails by itself, and others are right.
    let is_tried = |number: &u16| {
        !rules.is_assumed || rules.fork.precompiles().contains(&U160::from(*number).into())
    };
    for number in (0x01..0x20).chain(0x100..0x104).filter(is_tried) {
        measure(&mut code, &push2(number), PRECOMPILE_GAS);
    }
    code.push(PUSH4);
    code.extend(MARK);
    code.extend([PUSH1, INPUT, MSTORE, PUSH1, SUCCESS, PUSH1, INPUT, RETURN]);
    code
}

/// Adds code that calls the address which `push_address` gives, and takes the outcome into the hash.
fn measure(code: &mut Vec<u8>, push_address: &[u8], gas: u16) {
    code.extend([GAS, PUSH1, 0, PUSH1, 0, PUSH1, HASH, PUSH1, INPUT, PUSH1, 0]);
    code.extend(push_address);
    code.extend(push2(gas));
    code.extend([CALL, PUSH1, SUCCESS, MSTORE]);
    code.extend([GAS, SWAP1, SUB, PUSH1, GAS_USED, MSTORE]);
    code.extend([RETURNDATASIZE, PUSH1, RETURNED, MSTORE]);
    code.extend([PUSH1, END - HASH, PUSH1, HASH, KECCAK256, PUSH1, HASH, MSTORE]);
}
