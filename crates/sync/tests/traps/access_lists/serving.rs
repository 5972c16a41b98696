//! Which lists a node serves.

use super::*;

#[test]
fn lists_are_served_by_hash_and_never_as_blocks() {
    let mut network = Network::following(1);
    network.assert_follows_by_lists();
    let hash = network.head().hash();
    let answer = |request: Request| network.node.engine.chain().answer(&request).unwrap();
    let lists = answer(Request::access_lists(vec![B256::ZERO, hash, hash]));
    let expected = vec![Bytes::new(), network.lists[&hash].clone(), Bytes::new()];
    let sent = lists.encode(1, Encoding::Snap);
    assert_eq!(Response::decode(&sent), Ok(Response::AccessLists(expected)));
    assert!(answer(Request::GetBlocks { first: 1, count: 1, bytes: 1 << 20 }).is_refusal());
}

#[test]
fn lists_from_before_the_window_are_served_for_as_long_as_they_fit_in_memory() {
    for (block_cache_bytes, is_served) in [(1 << 20, true), (1 << 10, false)] {
        let mut network = Network::following(1);
        network.node.config.block_cache_bytes = block_cache_bytes;
        network.node.crash();
        network.connect();
        for _ in 0..network.node.config.network.retained_roots + 3 {
            network.assert_follows_by_lists();
        }
        let first = network.headers[1].hash();
        let list = if is_served { network.lists[&first].clone() } else { Bytes::new() };
        let answer = network.node.engine.chain().answer(&Request::access_lists(vec![first]));
        let sent = answer.unwrap().encode(1, Encoding::Snap);
        assert_eq!(Response::decode(&sent), Ok(Response::AccessLists(vec![list])));
    }
}
