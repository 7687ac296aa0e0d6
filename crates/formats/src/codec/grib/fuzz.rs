//! The GRIB codec, on damaged fields of every packing.

use grib_aec::{AecFlags, AecParams};
use gridshift_fuzz::{for_each_mutation, within};

use super::Grib;
use crate::codec::{BytesDecoder, CodecStep, Decompressors, Head, PartReader};

const POINTS: usize = 8;
/// Six of the points have values.
const BITMAP: u8 = 0b1101_1011;

fn section(number: u8, body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32 + 5).to_be_bytes()[..], &[number], body].concat()
}

/// Sections 5 to 7 of six values of 8 bits above 1.5, in halves.
fn field(template: u8, settings: &[u8], bitmap: &[u8], data: &[u8]) -> Vec<u8> {
    let packing = [&[0, 0, 0, 6, 0, template][..], &1.5_f32.to_be_bytes(), &[0x80, 1, 0, 0, 8, 0]];
    let packing = section(5, &[&packing.concat(), settings].concat());
    [packing, section(6, bitmap), section(7, data)].concat()
}

/// Fields whose packed values are all 1, 2, 4, 7, 11, 16.
fn seeds() -> Vec<Vec<u8>> {
    let (packed, bitmap) = ([1, 2, 4, 7, 11, 16], [0, BITMAP]);
    let simple = field(0, &[], &bitmap, &packed);
    let settings = AecParams::new(8, 8, 4, AecFlags::DATA_PREPROCESS).unwrap();
    let ccsds = field(42, &[8, 8, 0, 4], &bitmap, &grib_aec::encode(&packed, settings).unwrap());
    // Two groups of three, with widths and lengths in 8 bits, and second-order differences.
    let groups = [0, 0, 0, 2, 0, 8, 0, 0, 0, 0, 1, 0, 0, 0, 3, 8, 2, 1];
    let groups = [&[1, 0, 0, 0, 0, 0, 0, 0, 0, 0][..], &groups].concat();
    let complex = field(3, &groups, &bitmap, &[1, 2, 0x81, 0, 2, 2, 0, 3, 3, 0b0000_1000]);
    let mut product = [0; 28];
    (product[2], product[7]) = (28, 0x40);
    let data = [0, 0, 17, 0, 0x80, 1, 0x41, 0x18, 0, 0, 8];
    let bitmap_1 = [0, 0, 7, 0, 0, 0, BITMAP];
    vec![
        [&b"GRIB\0\0\x40\x01"[..], &product, &bitmap_1, &data, &packed, b"7777"].concat(),
        [&b"GRIB\0\0\0\x02"[..], &[0; 8], &simple, b"7777"].concat(),
        [field(0, &[], &bitmap, &[9; 6]), field(0, &[], &[254], &packed)].concat(),
        ccsds,
        complex,
    ]
}

fn decode(stored: &[u8], points: usize) -> Option<Vec<u8>> {
    let (codec, bytes) = (Grib { is_double: false, longest_bytes: 0 }, 4 * points as u64);
    let announced = bytes + codec.block_bytes(bytes) + codec.heap_bytes(bytes);
    within(announced, || CodecStep::of(codec).decode_to_vec(stored, Some(bytes)).ok())
}

/// The points 2 to 6 of a simply packed field, from its head and the range that holds their values.
fn decode_part(stored: &[u8]) -> Option<Vec<u8>> {
    let codec = Grib { is_double: false, longest_bytes: 0 };
    let Head::Table(whole) = codec.read_head(stored, stored.len(), POINTS as u64) else {
        return None;
    };
    let head = codec.read_head(&stored[..whole.head_bytes()], stored.len(), POINTS as u64);
    let Head::Table(table) = head else { panic!("the head alone says as much") };
    let range = table.stored_ranges(std::iter::once(8..28)).next().unwrap_or_default();
    let fetched =
        |at| if range.contains(&at) { &stored[at as usize..range.end as usize] } else { &[] };
    let (mut into, decompressors) = (vec![0; 20], &mut Decompressors::default());
    assert!(PartReader::new(table, &mut [], decompressors).read(8, &mut into, fetched).is_ok());
    Some(into)
}

#[test]
fn every_packing_gives_the_same_values() {
    let expected = [2.0, 2.5, f32::NAN, 3.5, 5.0, f32::NAN, 7.0, 9.5].map(f32::to_le_bytes);
    for seed in seeds() {
        assert_eq!(decode(&seed, POINTS).as_deref(), Some(expected.as_flattened()), "{seed:?}");
        assert_eq!(decode(&seed[..seed.len() - 5], POINTS), None);
    }
    assert!(
        seeds().iter().map(|seed| decode_part(seed).is_some()).eq([true, true, true, false, false])
    );
}

#[test]
fn fields() {
    for_each_mutation!(&seeds(), |input: &[u8]| {
        decode(input, 700);
        let whole = decode(input, POINTS);
        if let Some(part) = decode_part(input) {
            assert_eq!(whole.as_ref().map(|whole| &whole[8..28]), Some(&part[..]));
        }
        whole.is_some()
    });
}
