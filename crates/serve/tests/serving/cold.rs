//! What a server whose store is larger than the page cache asks of its device for a request by hash.

use alloy_primitives::{B256, U256};
use larkspur_serve::answer;
use larkspur_simfs::SimFs;
use larkspur_store::Options;
use larkspur_trie::{EMPTY_CODE, NodeName, Span, Tree};
use larkspur_wire::{Encoding, Request};

use crate::world::{ROOMY, hashed_keys, header};

const ACCOUNT: B256 = B256::repeat_byte(7);

#[test]
fn the_pages_of_a_piece_are_read_together_before_it_is_gathered() {
    for is_whole_tree in [false, true] {
        let disk = SimFs::cold();
        let mut store = disk.open_store(Options { network: 1, ..Options::default() }).unwrap();
        let mut import = store.import();
        for slot in hashed_keys(20_000) {
            import.slot(ACCOUNT, slot, &[1; 32]).unwrap();
        }
        import.account(ACCOUNT, 1, U256::ONE, EMPTY_CODE).unwrap();
        let root = import.finish().unwrap();
        store.declare(header(0, B256::ZERO, root)).unwrap();
        let reader = store.reader();
        let root = reader.working().cursor().account(&ACCOUNT).unwrap().unwrap().storage_root;
        let request = if is_whole_tree {
            Request::GetTrees { trees: vec![(ACCOUNT, root)], bytes: ROOMY }
        } else {
            let node = NodeName::top(Tree::Storage(ACCOUNT), root);
            Request::GetPiece { node, span: Span::ALL, bytes: ROOMY }
        };
        let device = disk.watch_prefetches(|| {
            assert!(answer(&reader, &request, Encoding::Packed).unwrap().bytes() > 1_000_000);
        });
        assert_eq!(device.missed_reads, 0);
        assert!(device.ios < 16, "{} for 256 pages", device.ios);
    }
}
