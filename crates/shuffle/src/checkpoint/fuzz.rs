//! Checkpoints from whoever can write the operator's DEST in a bucket, and so knows their key.

use gridshift_fuzz::{for_each_input, hold};
use gridshift_storage::Cipher;

use super::Index;
use crate::owner::{TileHeader, records};

/// Serde believes a declared length up to a megabyte, at each level of nesting.
const MAX_BYTES: u64 = 4 << 20;

#[test]
fn indexes() {
    let cipher = Cipher::new(b"known");
    let decode = |plain: &[u8]| {
        let mut stored = [plain, &[0; Cipher::TAG_BYTES]].concat();
        cipher.encrypt((1, super::index::INDEX_NUMBER), &mut stored);
        Index::decode(&cipher, 1, stored.into())
    };
    // Zeros stand for an index of no shards.
    assert!(decode(&[0; 64]).is_some());
    for_each_input!(|input: &[u8]| hold(input, &[0; 64], MAX_BYTES, |bytes| drop(decode(bytes))));
}

#[test]
fn pieces() {
    let intact = [&32_u64.to_le_bytes()[..], &[0; 32]].concat();
    let headers =
        |piece: &[u8]| records(piece).flat_map(postcard::from_bytes::<TileHeader>).count();
    assert_eq!(headers(&intact), 1);
    for_each_input!(|input: &[u8]| hold(input, &intact, MAX_BYTES, |bytes| _ = headers(bytes)));
}
