//! The centres of the pixels of [HEALPix](https://doi.org/10.1086/427976) (Górski et al. 2005, section 4).

/// For each of the twelve base pixels, the ring of its southern corner in units of a side, and the
/// longitude of its centre in units of 45 degrees.
const BASE_PIXELS: [(i64, i64); 12] = [
    (2, 1),
    (2, 3),
    (2, 5),
    (2, 7),
    (3, 0),
    (3, 2),
    (3, 4),
    (3, 6),
    (4, 1),
    (4, 3),
    (4, 5),
    (4, 7),
];

/// The latitudes and the longitudes in degrees of all pixels, of which a base pixel has `side` along
/// each side. They come ring by ring from the north, unless their order `is_nested`.
pub(super) fn centres(side: u64, is_nested: bool) -> (Vec<f64>, Vec<f64>) {
    let side = side as i64;
    // A quarter of the pixels of a ring. Rings count from 1.
    let quarter = move |ring: i64| ring.min(4 * side - ring).min(side);
    // Between the caps, every other ring has a pixel on the prime meridian.
    let starts_at_zero = move |ring: i64| quarter(ring) == side && (ring - side) % 2 == 1;
    let centre = |(ring, index): (i64, i64)| {
        let (from_equator, share) = ((2 * side - ring) as f64, quarter(ring) as f64 / side as f64);
        let height = if quarter(ring) < side {
            (1.0 - share * share / 3.0).copysign(from_equator)
        } else {
            2.0 * from_equator / (3 * side) as f64
        };
        let shift = if starts_at_zero(ring) { 0.0 } else { 0.5 };
        (libm::asin(height).to_degrees(), 90.0 * (index as f64 + shift) / quarter(ring) as f64)
    };
    if !is_nested {
        let rings = (1..4 * side).flat_map(|ring| (0..4 * quarter(ring)).map(move |at| (ring, at)));
        return rings.map(centre).unzip();
    }
    let even_bits = |bits: i64| (0..16).map(|bit| (bits >> (2 * bit) & 1) << bit).sum::<i64>();
    let nested = BASE_PIXELS.into_iter().flat_map(|(south, east)| {
        (0..side * side).map(move |number| {
            let (x, y) = (even_bits(number), even_bits(number >> 1));
            let ring = south * side - x - y - 1;
            let halves = east * quarter(ring) + x - y - i64::from(!starts_at_zero(ring));
            (ring, (halves / 2).rem_euclid(4 * quarter(ring)))
        })
    });
    nested.map(centre).unzip()
}
