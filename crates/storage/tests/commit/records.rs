//! The manifest's decoder, on sound input and on any other.

use gridshift_storage::{Manifest, RecentSince, Staged, Version, VersionDigest};
use proptest::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

prop_compose! {
    fn manifests()(
        label: String,
        write_id: u64,
        versions: Vec<u64>,
        files in prop::collection::vec(any::<(String, u64)>(), 0..4),
    ) -> Manifest {
        let staged = |(key, n)| Staged { key, writer: n, len: n, checksum: n };
        let files = files.into_iter().map(staged).collect();
        let versions = VersionDigest::of(&versions.into_iter().map(Version).collect::<Vec<_>>(), RecentSince::NEVER);
        Manifest { label, write_id, versions, files, ..Manifest::default() }
    }
}

proptest! {
    #[test]
    fn a_manifest_round_trips(manifest in manifests()) {
        prop_assert_eq!(&Manifest::decode(&manifest.encode()).unwrap(), &manifest);
        let wire = postcard::to_stdvec(&manifest).unwrap();
        prop_assert_eq!(postcard::from_bytes::<Manifest>(&wire).unwrap(), manifest);
    }

    #[test]
    fn any_cut_or_flipped_bit_is_noticed(manifest in manifests(), at: prop::sample::Index, bit in 0..8u8) {
        let mut bytes = manifest.encode().to_vec();
        let at = at.index(bytes.len());
        prop_assert!(Manifest::decode(&bytes[..at]).is_err());
        bytes[at] ^= 1u8 << bit;
        prop_assert!(Manifest::decode(&bytes).is_err());
    }

    #[test]
    fn garbage_under_a_sound_checksum_never_panics(job in "[0-9é]{0,3}", depth in 0..5000usize) {
        let mut record = serde_json::to_value(Manifest::default()).unwrap();
        let number = job.parse::<u64>();
        let sound = number.is_ok();
        record["job"] = number.map_or_else(|_| job.as_str().into(), Into::into);
        for (record, sound) in [(record.to_string(), sound), ("[".repeat(depth) + &"]".repeat(depth), false)] {
            let checksum = xxh3_64(record.as_bytes());
            let stored = format!(r#"{{"format":3,"checksum":{checksum},"record":{record}}}"#);
            prop_assert_eq!(Manifest::decode(stored.as_bytes()).is_ok(), sound);
        }
    }
}

#[test]
fn forged_counts_add_up_without_overflow() {
    let forged = gridshift_storage::Counts { valid: u64::MAX, ..Default::default() };
    let mut sum = forged;
    sum += forged;
    assert_eq!(sum, forged);
}
