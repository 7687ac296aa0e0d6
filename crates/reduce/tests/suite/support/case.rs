//! A request on one tile of a source, and a way to draw one at random.

use std::ops::Range;

use gridshift_grid::{Dtype, Encoding, Region, Tile};
use gridshift_reduce::{QuantileMethod, Reduction};
use rand::prelude::*;

#[derive(Clone, Debug)]
pub struct Case {
    pub encoding: Encoding,
    pub ops: Vec<Reduction>,
    pub method: QuantileMethod,
    pub tile: Tile,
    /// Input chunks, which may reach beyond the tile, and the bits of their elements.
    pub inputs: Vec<(Region, Vec<u64>)>,
}

/// Every combination of one choice for each axis, in C order.
pub fn product<T: Clone>(
    axes: impl IntoIterator<Item = impl IntoIterator<Item = T>>,
) -> Vec<Vec<T>> {
    axes.into_iter().fold(vec![vec![]], |heads, axis| {
        let choices: Vec<T> = axis.into_iter().collect();
        let extend = |head: &Vec<T>| {
            choices
                .iter()
                .map(|last| [head.clone(), vec![last.clone()]].concat())
                .collect::<Vec<_>>()
        };
        heads.iter().flat_map(extend).collect()
    })
}

impl Case {
    /// `rows` by `cells`, reduced over the rows, which come `rows_per_input` at a time.
    pub fn table(
        encoding: Encoding,
        ops: &[Reduction],
        [rows, cells, rows_per_input]: [u64; 3],
        mut bits: impl FnMut(u64, u64) -> u64,
    ) -> Case {
        let input = |first: u64| {
            let rows = first..first + rows_per_input;
            let elements = rows.clone().flat_map(|row| (0..cells).map(move |cell| (row, cell)));
            (Region(vec![rows, 0..cells]), elements.map(|(row, cell)| bits(row, cell)).collect())
        };
        let inputs = (0..rows).step_by(rows_per_input as usize).map(input).collect();
        let region = Region(vec![0..rows, 0..cells]);
        let tile = Tile::new(region, vec![Some(vec![rows]), None], vec![1, cells]);
        Case { encoding, ops: ops.to_vec(), method: QuantileMethod::Linear, tile, inputs }
    }

    /// The reductions, with the case's method given to those that take one.
    pub fn reductions(&self) -> Vec<Reduction> {
        let with_method =
            |op: &Reduction| op.with("method", self.method).unwrap_or_else(|_| op.clone());
        self.ops.iter().map(with_method).collect()
    }

    /// One cell with these elements.
    pub fn cell(encoding: Encoding, ops: &[Reduction], bits: &[u64]) -> Case {
        Case::table(encoding, ops, [bits.len() as u64, 1, 1], |row, _| bits[row as usize])
    }

    pub fn random(rng: &mut StdRng) -> Case {
        let (encoding, ops) = (encoding(rng), ops(rng));
        let dims = rng.random_range(1..=5);
        let (mut tile, mut cuts) = (Tile::new(Region(vec![]), vec![], vec![]), vec![]);
        let mut lens = vec![];
        for _ in 0..dims {
            let room = (6000 / lens.iter().product::<u64>()).min([1500, 300, 60, 20, 9][dims - 1]);
            lens.push(rng.random_range(1..=room));
        }
        lens.shuffle(rng);
        for len in lens {
            let start = rng.random_range(0..5);
            let groups = (!ops.is_empty() && rng.random_ratio(3, 5)).then(|| groups(rng, len));
            let padding = rng.random_range(0..6u64).saturating_sub(3);
            tile.chunk_shape
                .push(groups.as_ref().map_or(len, |groups| groups.len() as u64) + padding);
            tile.groups.push(groups);
            tile.region.0.push(start..start + len);
            cuts.push(chunks(rng, start..start + len, dims));
        }
        let (style, missing) = (rng.random_range(0..4), *[0.0, 0.05, 0.9].choose(rng).unwrap());
        let input = |ranges| {
            let region = Region(ranges);
            let bits =
                (0..region.elements()).map(|_| element(rng, &encoding, style, missing)).collect();
            (region, bits)
        };
        let inputs = product(cuts).into_iter().map(input).collect();
        let method = *[QuantileMethod::Linear, QuantileMethod::Lower, QuantileMethod::Higher]
            .choose(rng)
            .unwrap();
        Case { encoding, ops, method, tile, inputs }
    }
}

fn groups(rng: &mut StdRng, len: u64) -> Vec<u64> {
    if rng.random_ratio(1, 3) {
        let block = rng.random_range(1..=5);
        return (0..len).step_by(block as usize).map(|start| (len - start).min(block)).collect();
    }
    let cuts = *[0, 0, 1, 3].choose(rng).unwrap();
    let mut ends: Vec<u64> = (0..cuts).map(|_| rng.random_range(0..=len)).chain([0, len]).collect();
    ends.sort_unstable();
    ends.windows(2).map(|pair| pair[1] - pair[0]).collect()
}

fn chunks(rng: &mut StdRng, range: Range<u64>, dims: usize) -> Vec<Range<u64>> {
    let least = if dims > 2 { range.end.div_ceil(6) } else { 1 };
    let step = *[least, rng.random_range(least..=range.end), range.end + 1].choose(rng).unwrap();
    (range.start / step..range.end.div_ceil(step))
        .map(|index| index * step..(index + 1) * step)
        .collect()
}

fn ops(rng: &mut StdRng) -> Vec<Reduction> {
    let high = Reduction::quantile([0.9, rng.random_range(0.7..=1.0)]);
    let low = Reduction::quantile([rng.random_range(0.0..0.3)]);
    let all = [
        high.clone(),
        low.clone(),
        Reduction::quantile([0.0, rng.random(), 1.0]),
        Reduction::of("median"),
        Reduction::of("mean"),
        Reduction::of("sum"),
        Reduction::of("count"),
        Reduction::of("min"),
        Reduction::of("max"),
        Reduction::of("var"),
        Reduction::of("std"),
    ];
    match rng.random_range(0..9) {
        0 => vec![],
        1 => vec![high, Reduction::of("max")],
        2 => vec![Reduction::of("count"), Reduction::of("min"), low],
        3 => vec![high, Reduction::of("mean"), Reduction::of("min")],
        4 => vec![Reduction::of("median")],
        _ => (0..rng.random_range(1..4)).map(|_| all.choose(rng).unwrap().clone()).collect(),
    }
}

pub fn encoding(rng: &mut StdRng) -> Encoding {
    use Dtype::{F16, F32, F64, I8, I16, I32, I64, U8, U16, U32, U64};
    let dtype = *[F32, F32, F32, F64, F64, F16, I16, I16, I8, I32, I64, U8, U16, U32, U64]
        .choose(rng)
        .unwrap();
    let mut encoding = Encoding::plain(dtype);
    encoding.fill = truncate(rng.random(), dtype);
    if dtype.is_wide_integer() && rng.random() {
        // As with times, which stay integers when they are masked.
        encoding.missing = vec![i64::MAX as u64 - 1];
    } else if rng.random() {
        encoding.extreme_type = F64;
        encoding.decoded =
            if dtype == F32 || dtype.bytes() <= 2 && rng.random() { F32 } else { F64 };
        encoding.missing = (0..rng.random_range(0..3))
            .map(|_| bits_of(rng.random_range(-2..3).into(), dtype))
            .collect();
        encoding.scale = *[None, Some(0.0123), Some(-7.5)].choose(rng).unwrap();
        encoding.offset = *[None, Some(273.15)].choose(rng).unwrap();
        encoding.unsigned = (dtype == I16 && rng.random()).then_some(true);
        encoding.valid_min = *[None, None, Some(-1.0), Some(260.0)].choose(rng).unwrap();
        encoding.valid_max = *[None, None, Some(300.0)].choose(rng).unwrap();
    }
    encoding
}

fn truncate(bits: u64, dtype: Dtype) -> u64 {
    bits & u64::MAX >> (64 - 8 * dtype.bytes())
}

pub fn bits_of(value: f64, dtype: Dtype) -> u64 {
    match dtype {
        Dtype::F16 => half::f16::from_f64(value).to_bits().into(),
        Dtype::F32 => (value as f32).to_bits().into(),
        Dtype::F64 => value.to_bits(),
        _ => truncate(value as i64 as u64, dtype),
    }
}

pub fn element(rng: &mut StdRng, encoding: &Encoding, style: u8, missing: f64) -> u64 {
    let dtype = encoding.dtype;
    if rng.random_bool(missing) {
        return encoding.missing.choose(rng).copied().unwrap_or(bits_of(f64::NAN, dtype));
    }
    let (greatest, least) =
        if dtype == Dtype::F32 { (f32::MAX.into(), 1e-45) } else { (f64::MAX, 5e-324) };
    let sign = if rng.random() { 1.0 } else { -1.0 };
    match style {
        // Weather; ties and signed zeros; the ends of the range, which cancel or overflow; any bits.
        0 => bits_of(rng.random_range(250.0..310.0), dtype),
        1 => bits_of(sign * f64::from(rng.random_range(0..3)), dtype),
        2 if rng.random_ratio(1, 200) => bits_of(sign * f64::INFINITY, dtype),
        2 => bits_of(sign * [greatest, least, 3.0 * least, 1.0, 0.0].choose(rng).unwrap(), dtype),
        _ => truncate(rng.random(), dtype),
    }
}
