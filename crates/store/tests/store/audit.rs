//! The audit finds wrong data that no checksum shows, as a bug in the store would leave it.

use alloy_primitives::{B256, U256, keccak256};
use larkspur_chain::{Header, TrustedHeader};
use larkspur_simfs::{Record, SimFs, StoreFile};
use larkspur_store::Error;
use larkspur_trie::EMPTY_CODE;

use crate::crashes::is_log;
use crate::world::options;

/// Values that each occur once in the store's files.
const BALANCE: &[u8] = b"a balance";
const SMALL_TREE_SLOT: &[u8] = b"a slot of a small tree";
const LARGE_TREE_SLOT: &[u8] = b"a slot of a large tree";
const CODE: &[u8] = &[b'c'; 600];
const SMALL_CODE: &[u8] = b"the code of a small contract";

fn sound_store() -> SimFs {
    let disk = SimFs::default();
    let mut store = disk.open_store(options()).unwrap();
    let mut import = store.import();
    import.code(CODE).unwrap();
    import.code(SMALL_CODE).unwrap();
    let [user, small, large] = [1, 2, 3].map(B256::repeat_byte);
    import.account(user, 0, U256::from_be_slice(BALANCE), EMPTY_CODE).unwrap();
    import.slot(small, B256::ZERO, SMALL_TREE_SLOT).unwrap();
    import.account(small, 0, U256::ZERO, keccak256(CODE)).unwrap();
    for first_byte in 0..=255 {
        let value = if first_byte == 100 { LARGE_TREE_SLOT } else { &[1; 32] };
        import.slot(large, B256::repeat_byte(first_byte), value).unwrap();
    }
    import.account(large, 0, U256::ZERO, EMPTY_CODE).unwrap();
    let header = Header { root: import.finish().unwrap(), ..Header::default() };
    store.declare(TrustedHeader::vouched(header, B256::ZERO)).unwrap();
    disk
}

/// Alters the last byte of `value` in the log, and gives its record the checksum that then fits.
fn forge(disk: &SimFs, value: &[u8]) {
    let found = disk.files().into_iter().filter(|path| is_log(path)).find_map(|path| {
        let mut file = StoreFile::read(disk, &path);
        file.records.iter_mut().find_map(|Record { payload, .. }| {
            let at = payload.windows(value.len()).position(|window| window == value)?;
            payload[at + value.len() - 1] ^= 1;
            Some(())
        })?;
        Some((file, path))
    });
    let (file, path) = found.expect("the value is in the log");
    file.write(disk, &path);
}

#[test]
fn a_wrong_account_slot_or_code_under_a_valid_checksum_fails_the_audit() {
    let sound = sound_store();
    let audit = sound.open_store(options()).unwrap().audit(|_| {}).unwrap();
    assert_eq!((audit.accounts, audit.slots), (3, 257));
    for value in [BALANCE, SMALL_TREE_SLOT, LARGE_TREE_SLOT, CODE] {
        let (disk, what) = (sound.copy(), String::from_utf8_lossy(value));
        forge(&disk, value);
        let store = disk.open_store(options()).expect(&what);
        assert!(store.reader().scrub(|| true).expect(&what), "every checksum fits");
        assert!(matches!(store.audit(|_| {}), Err(Error::Damaged(_))), "{what} went unnoticed");
    }
}

#[test]
fn a_wrong_small_code_under_a_valid_checksum_fails_the_opening_or_its_read() {
    let disk = sound_store();
    forge(&disk, SMALL_CODE);
    let read = disk.open_store(options()).and_then(|it| it.reader().code(&keccak256(SMALL_CODE)));
    assert!(matches!(read, Err(Error::Damaged(_))), "{read:?}");
}
