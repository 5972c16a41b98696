//! Damaged code comes back from the saved blocks, and damage elsewhere costs no code.

use alloy_primitives::{B256, keccak256};
use larkspur_simfs::Errno;
use larkspur_store::{Error, Options};
use larkspur_trie::Tree;

use crate::validator::{Validator, code, deploy, options, recover, rot};
use crate::world::World;

#[test]
fn rot_in_code_that_no_account_names_costs_only_the_roots_that_did() {
    let mut world = World::sized(0, 60, 0);
    deploy(&mut world, &code(0), 1);
    world.codes.push(code(0));
    let mut validator = Validator::new(world, options());
    validator.world.codes.pop();
    validator.confirm(|world| world.large_block(5, 0, 0));
    validator.confirm(|world| deploy(world, &code(1), 1));
    validator.confirm(|world| world.large_block(5, 0, 0));

    let healing = validator.disk.copy();
    let mut store = healing.open_store(options()).unwrap();
    store.roll_forward(&[validator.world.clone().block()], Default::default()).unwrap();
    rot(&healing, &code(0));
    validator.assert_has_confirmed_root(&recover(&healing, &options(), Some(store)));

    rot(&validator.disk, &code(0));
    // This one is in a saved block.
    rot(&validator.disk, &code(1));
    let store = recover(&validator.disk, &options(), Some(validator.store));
    assert_eq!(store.reader().held_numbers(), Some(3..=4));
    assert_eq!(store.reader().code(&keccak256(code(1))).unwrap(), Some(code(1)));
}

#[test]
fn code_that_only_a_lost_page_names_is_not_collected() {
    let mut world = World::sized(0, 60, 0);
    deploy(&mut world, &code(0), 1);
    world.codes.push(code(0));
    let mut validator = Validator::new(world, options());
    validator.world.codes.pop();
    // With smaller files, a collection is due for this one.
    validator.confirm(|world| world.set(&[], &[code(1)]));
    let disk = validator.disk.copy();
    rot(&disk, keccak256(code(0)).as_slice());
    let mut store = recover(&disk, &Options { file_bytes: 8_000, ..options() }, None);
    assert!(store.has_lost_records());
    while store.maintain().unwrap() {}
    assert!(store.reader().code(&keccak256(code(0))).unwrap().is_some(), "live code has gone");
}

#[test]
fn a_mending_that_meets_more_damage_says_what_it_has_dropped() {
    let mut world = World::sized(0, 60, 0);
    deploy(&mut world, &code(0), 1);
    world.codes.push(code(0));
    let (mut validator, _) = Validator::new(world, options()).restart();
    validator.confirm(|world| world.large_block(60, 0, 0));
    let disk = validator.disk.copy();
    let mut store = disk.open_store(options()).unwrap();
    rot(&disk, keccak256(code(0)).as_slice());
    store.reader().scrub(|| true).unwrap_err();
    let slots = validator.world.state.leaves(Tree::Storage(B256::repeat_byte(7)));
    rot(&disk, &slots.iter().next().unwrap().0[16..]);
    let error = store.mend().unwrap_err().to_string();
    assert!(error.contains("the accounts under"), "{error}");
}

#[test]
fn a_mending_that_fails_at_any_call_holds_no_root_whose_code_it_has_dropped() {
    let mut world = World::sized(0, 60, 0);
    deploy(&mut world, &code(0), 1);
    world.codes.push(code(0));
    let validator = Validator::new(world, options());
    for calls in 0.. {
        let disk = validator.disk.copy();
        let mut store = disk.open_store(options()).unwrap();
        rot(&disk, &code(0));
        store.reader().scrub(|| true).unwrap_err();
        let before = disk.calls();
        disk.fail_after(calls, Errno::NOMEM);
        store.mend().ok();
        let has_dropped_it = store.reader().code(&keccak256(code(0))) == Ok(None);
        assert!(!has_dropped_it || store.reader().latest().is_none(), "call {calls}");
        if disk.calls() - before <= calls {
            break;
        }
    }
}

#[test]
fn code_comes_back_from_a_saved_block_however_many_accounts_name_it() {
    let options = Options { network: 1, ..Options::default() };
    let mut world = World::sized(0, 0, 0);
    deploy(&mut world, &code(0), 100_100);
    world.codes.push(code(0));
    let mut validator = Validator::new(world, options.clone());
    validator.confirm(|world| world.large_block(1, 0, 0));
    rot(&validator.disk, &code(0));
    validator.assert_has_confirmed_root(&recover(&validator.disk.copy(), &options, None));
}

#[test]
fn an_opening_that_has_no_room_for_its_saved_blocks_says_so_and_keeps_them() {
    let options = Options { slack_bytes: 800_000, ..options() };
    let mut validator = Validator::new(World::sized(0, 60, 0), options.clone());
    (0..4).for_each(|at| validator.confirm(|world| deploy(world, &code(at), 4 - u32::from(at))));
    rot(&validator.disk, &code(0));
    let disk = validator.disk.copy();
    disk.repair_store(options.clone()).unwrap();
    assert!(disk.block_log_files().len() > 1);

    disk.set_capacity(Some(disk.used_bytes() + 5_000));
    assert_eq!(disk.open_store(options.clone()).unwrap().ensure_recovered(), Err(Error::Full));
    disk.open_store(options.clone()).unwrap().recover_room(|| true).ok();
    disk.set_capacity(None);
    validator.assert_has_confirmed_root(&disk.open_store(options).unwrap());
}
