//! How blocks are cut, and whose word on the chunks counts.

use alloy_primitives::B256;
use larkspur_chain::{
    ChunkList, Chunking, Header, MAX_BLOCK_BYTES, MAX_CHUNKS, MIN_CHUNK_BYTES, SecretKey,
    SignedHeader, Untrusted, address_of,
};

#[test]
fn the_chunks_of_a_block_of_any_size_cover_it_once() {
    let most_of_least_size = MAX_CHUNKS * MIN_CHUNK_BYTES;
    for bytes in [0, 1, MIN_CHUNK_BYTES, most_of_least_size + 1, MAX_BLOCK_BYTES, usize::MAX] {
        let (chunking, mut end) = (Chunking::new(bytes), 0);
        assert!(chunking.count() <= MAX_CHUNKS);
        for range in (0..chunking.count()).map(|index| chunking.range(index)) {
            assert!(range.start == end && !range.is_empty());
            end = range.end;
        }
        assert_eq!(end, bytes);
        assert!(chunking.range(chunking.count()).is_empty());
    }
}

#[test]
fn a_list_is_trusted_only_with_a_quorum_for_these_hashes_and_this_header() {
    let keys = [1, 2, 3, 4].map(|byte| SecretKey::from_secret_bytes([byte; 32]).unwrap());
    let validators = keys.each_ref().map(address_of);
    let block = vec![7; 3 * MIN_CHUNK_BYTES];
    let header = Header::default().with_block(&block);
    let error = |list: ChunkList, header| list.verify(header, &validators).err();
    let list = ChunkList::sign(&header, &block, &keys[..3]);
    assert_eq!(error(ChunkList::of(&block, list.signatures.clone()), &header), None);

    let too_few = Untrusted::TooFewSignatures { got: 2, needed: 3 };
    assert_eq!(error(ChunkList::sign(&header, &block, &keys[..2]), &header), Some(too_few));
    let other_header = Header { number: 1, ..header };
    assert_eq!(error(list.clone(), &other_header), Some(Untrusted::BadSignature));
    let forgeries = [
        ChunkList { hashes: vec![B256::ZERO; 3], ..list.clone() },
        ChunkList { signatures: vec![list.signatures[0]; 3], ..list.clone() },
        ChunkList { signatures: SignedHeader::sign(header, &keys).signatures, ..list },
    ];
    for forgery in forgeries {
        assert_eq!(error(forgery, &header), Some(Untrusted::BadSignature));
    }
}
