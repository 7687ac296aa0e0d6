//! A vectorised interpreter: each instruction is one loop over a strip that fits the L1 cache.

// `&` and `|` on booleans keep the loops free of branches.
#![allow(clippy::needless_bitwise_bool)]

use bytemuck::Pod;
use gridshift_grid::{Dtype, Encoding, InvalidRequest};

use super::{
    Expr,
    compile::{Compiler, Instruction},
};
use crate::{
    Error,
    simd::{InstructionSet, vectorised},
    values::key::{SortKey, Unaligned},
};

/// The values in one register.
const STRIP: usize = 512;

/// Some expressions, compiled for the encodings of their inputs.
#[derive(Debug)]
pub struct Evaluator {
    pub(super) isa: InstructionSet,
    instructions: Vec<Instruction>,
    /// The register of each expression's result.
    results: Vec<usize>,
    result: Encoding,
}

/// The working memory of an [`Evaluator`].
pub struct Registers(Vec<Register>);

/// Aligned, so that no vector straddles two cache lines.
#[repr(align(64))]
struct Register([f64; STRIP]);

/// What is done with the elements that an output already has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Store {
    /// The stored elements are overwritten.
    Replace,
    /// The stored elements are `float64`, and each becomes the `max` of itself and the result, skipping
    /// NaN.
    Maximum,
    /// Like `Maximum`, for `min`.
    Minimum,
}

impl Evaluator {
    /// Checks the types of `exprs`, of which there must be at least one.
    pub fn new(exprs: &[Expr], inputs: &[Encoding]) -> Result<Self, InvalidRequest> {
        let mut instructions = Vec::new();
        let values = exprs.iter().map(|expr| Compiler::compile(expr, inputs, &mut instructions));
        let values = values.collect::<Result<Vec<_>, _>>()?;
        let encodings = values.iter().map(|value| value.numpy_type.encoding(value.is_rounded));
        let result = encodings.reduce(|a, b| if a == b { a } else { Encoding::plain(Dtype::F64) });
        Ok(Self {
            isa: InstructionSet::best(),
            instructions,
            results: values.iter().map(|value| value.register).collect(),
            result: result.ok_or_else(|| InvalidRequest::Plan("a map has no expression".into()))?,
        })
    }

    /// The same evaluator, which holds its results in an `encoding` that [`Expr::promoted`] has made of
    /// theirs and others.
    #[must_use]
    pub fn promoted_to(self, encoding: &Encoding) -> Self {
        Self { result: encoding.clone(), ..self }
    }

    /// How the elements of every result are held.
    pub fn result(&self) -> &Encoding {
        &self.result
    }

    /// The memory that [`registers`](Self::registers) allocates.
    pub fn register_bytes(&self) -> u64 {
        (self.instructions.len() * size_of::<Register>()) as u64
    }

    /// Working memory for any number of calls of [`run`](Self::run).
    pub fn registers(&self) -> Registers {
        let register = |instruction: &Instruction| match instruction {
            Instruction::Constant(constant) => Register([*constant; STRIP]),
            _ => Register([0.0; STRIP]),
        };
        Registers(self.instructions.iter().map(register).collect())
    }

    /// Computes `len` elements of each of the `outputs` from as many stored elements of each of the
    /// `inputs`.
    pub fn run(
        &self,
        registers: &mut Registers,
        len: usize,
        inputs: &[&[u8]],
        outputs: &mut [&mut [u8]],
        store: Store,
    ) -> Result<(), Error> {
        let width = if store == Store::Replace { self.result.dtype.bytes() } else { 8 };
        for start in (0..len).step_by(STRIP) {
            let len = STRIP.min(len - start);
            for (index, instruction) in self.instructions.iter().enumerate() {
                let (earlier, later) = registers.0.split_at_mut(index);
                let out = &mut later[0].0[..len];
                match instruction {
                    Instruction::Constant(_) => {}
                    Instruction::Load(input, decoder) => {
                        decoder.values(&inputs[*input][start * decoder.element_bytes()..], out);
                    }
                    Instruction::Apply(kernel, arguments) => {
                        kernel(self.isa, arguments.map(|register| &earlier[register].0[..]), out);
                    }
                    Instruction::FindBins(register, bins) => bins.find(&earlier[*register].0, out),
                    Instruction::Check(check, arguments) => {
                        let [first, second] = arguments.map(|at| &earlier[at].0[..len]);
                        if check.fails(self.isa, first, second) {
                            return Err(Error::Refused(*check));
                        }
                    }
                    Instruction::CheckIntegers { register, range, allows_nan } => {
                        let (least, greatest, allows_nan) =
                            (*range.start(), *range.end(), *allows_nan);
                        let is_right = move |value: f64| {
                            ((value >= least) & (value <= greatest) & value.trunc().eq(&value))
                                | (value.is_nan() & allows_nan)
                        };
                        self.copy_integers(&earlier[*register].0[..len], out, is_right)?;
                    }
                }
            }
            for (&register, output) in self.results.iter().zip(&mut *outputs) {
                self.store(&registers.0[register].0[..len], &mut output[start * width..], store);
            }
        }
        Ok(())
    }

    fn copy_integers(
        &self,
        values: &[f64],
        out: &mut [f64],
        is_right: impl Fn(f64) -> bool,
    ) -> Result<(), Error> {
        // The flag is the closure's own, or the loop would not be vectorised.
        let are_right = vectorised!(self.isa, |_simd| {
            let mut are_right = true;
            for (copy, &value) in out.iter_mut().zip(values) {
                are_right &= is_right(value);
                // An integer has no negative zero.
                *copy = value + 0.0;
            }
            are_right
        });
        if are_right { Ok(()) } else { Err(Error::IntegerRange) }
    }

    /// Every NaN is written as the fill value, since processors differ in the NaN that they make.
    fn store(&self, values: &[f64], out: &mut [u8], store: Store) {
        let extreme = |flip: i64| {
            move |value: f64, old: f64| {
                if i64::of(value, flip) > i64::of(old, flip) { value } else { old }
            }
        };
        match (store, self.result.dtype) {
            (Store::Maximum, _) => self.update(values, out, extreme(0)),
            (Store::Minimum, _) => self.update(values, out, extreme(!0)),
            (_, Dtype::I8) => self.replace(values, out, -1, |value| i8::from(value != 0.0)),
            (_, Dtype::I64) => self.replace(values, out, i64::MIN, |value| value as i64),
            (_, Dtype::F32) => self.replace(values, out, f32::NAN, |value| value as f32),
            _ => self.replace(values, out, f64::NAN, |value| value),
        }
    }

    fn replace<T: Pod>(&self, values: &[f64], out: &mut [u8], fill: T, cast: impl Fn(f64) -> T) {
        self.update(values, out, move |value, _| if value.is_nan() { fill } else { cast(value) });
    }

    fn update<T: Pod>(&self, values: &[f64], out: &mut [u8], new: impl Fn(f64, T) -> T) {
        let elements: &mut [Unaligned<T>] =
            bytemuck::cast_slice_mut(&mut out[..values.len() * size_of::<T>()]);
        vectorised!(self.isa, |_simd| for (element, &value) in elements.iter_mut().zip(values) {
            element.0 = new(value, element.0);
        });
    }
}
