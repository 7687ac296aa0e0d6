//! Failing a job whose values would depend on whether a valid range masks (journal 1120).

use std::{ops::Range, sync::Arc};

use async_trait::async_trait;
use gridshift_grid::{
    Dtype, Encoding, Input, RangeRule, Region,
    index::{length, unravel},
};
use gridshift_plan::{PipelineInput, View};
use gridshift_reduce::unpack;
use gridshift_storage::{AccessCheck, FetchLimits, Location, Version};

use crate::{
    FetchMemory, FetchedChunk, Pieces, ReadBuffers, ReadMemory, Result, Source, SourceArray,
    SourceError, Wanted,
    cf::valid_range::{Bounds, unpacked},
    chunk_parts::ChunkSelection,
};

/// How many elements are compared at once, on the stack.
const STEP_ELEMENTS: usize = 2048;

/// A source whose reads fail if a selected element is outside its valid range, and is not masked.
pub struct RangeCheck {
    source: Arc<dyn Source>,
    array: SourceArray,
    input: PipelineInput,
    /// The part of the input that the task computes with. The rest of a chunk is not checked.
    selected: Region,
    /// The input's encoding without its scale and offset, since a range bounds stored numbers.
    unscaled: Encoding,
}

impl RangeCheck {
    /// `source`, which reads `array` as the `input` of a task that selects the stage's region
    /// `selected`. It is returned as it is if the input has no range to check.
    pub fn wrap(
        source: Arc<dyn Source>,
        array: &SourceArray,
        input: &PipelineInput,
        selected: impl FnOnce() -> Region,
    ) -> Arc<dyn Source> {
        let encoding = &input.encoding;
        if matches!(encoding.range_rule, None | Some(RangeRule::AppliedInEachFile)) {
            return source;
        }
        let unscaled =
            Encoding { scale: None, offset: None, decoded: Dtype::F64, ..encoding.clone() };
        let selected = input.region(&selected());
        Arc::new(Self { source, array: array.clone(), input: input.clone(), selected, unscaled })
    }

    /// The encoding of the stored numbers behind `chunk`.
    fn packing_of(&self, chunk: &Input) -> &Encoding {
        let SourceArray::NetCdf(files) = &self.array else { return &self.input.encoding };
        let view = self.input.view.as_ref().filter(|_| !self.input.is_held);
        let stored = view.map(|view| view.stored_chunk(chunk));
        let region = &stored.as_ref().unwrap_or(chunk).region;
        files.array.packing_of(region).unwrap_or(&self.input.encoding)
    }

    /// Checks the `elements` of `chunk`, of which only those in `wanted` need have been decoded.
    fn check(&self, chunk: &Input, wanted: Option<&Wanted>, elements: &[u8]) -> Result<()> {
        let packing = self.packing_of(chunk);
        let Some(RangeRule::Checked(stored)) = packing.range_rule else { return Ok(()) };
        let is_unpacked = self.input.encoding.range_rule == Some(RangeRule::CheckedInEachFile);
        let bounds = if is_unpacked { unpacked(packing, stored) } else { stored };
        // The chunks of a held input are stored ones, and not those of its view.
        let view = self.input.view.as_ref().filter(|_| self.input.is_held);
        let hull = view.map_or_else(|| self.selected.clone(), |view| view.hull(&self.selected));
        let Some(region) = hull.intersect(&chunk.region) else { return Ok(()) };
        let wanted = wanted.unwrap_or(&Wanted::ALL).within(&region);
        let is_selected = |index: &[u64]| {
            wanted.contains(index) && view.is_none_or(|view| shows(view, &self.selected, index))
        };
        let span = ChunkSelection::of_all(&chunk.region, &wanted).span();
        let Some(number) = self.first_outside(bounds, (&chunk.region, elements), span, is_selected)
        else {
            return Ok(());
        };
        let value = if is_unpacked {
            show(packing, number)
        } else {
            let [value, other_end] = unpacked(packing, [Some(number); 2]);
            let value = show(packing, value.or(other_end).unwrap_or(number));
            with_stored(value, &show(packing, number))
        };
        let [range, as_stored] =
            [unpacked(packing, stored), stored].map(|bounds| show_range(packing, bounds));
        let (chunk, mut range) = (self.source.address(chunk), with_stored(range, &as_stored));
        if !packing.dtype.is_float() && packing.scale.or(packing.offset).is_some() {
            range += "\n  A range in floats is checked both as stored and as unpacked numbers. \
                      netCDF4 and `apply` read it only as stored numbers.";
        }
        Err(SourceError::OutOfRange { chunk, value, range }.into())
    }

    /// The first number in the `span` of the `elements` of `region` that is selected, and is outside `bounds`.
    fn first_outside(
        &self,
        [least, greatest]: Bounds,
        (region, elements): (&Region, &[u8]),
        span: Range<usize>,
        is_selected: impl Fn(&[u64]) -> bool,
    ) -> Option<f64> {
        let (least, greatest) =
            (least.unwrap_or(f64::NEG_INFINITY), greatest.unwrap_or(f64::INFINITY));
        let is_outside = |number: f64| number < least || number > greatest;
        let index_of = |offset: usize| {
            let index = unravel(offset as u64, region.0.iter().map(length));
            index.iter().zip(&region.0).map(|(at, range)| range.start + at).collect::<Vec<_>>()
        };
        let (width, mut numbers) = (self.unscaled.dtype.bytes(), [0.0; STEP_ELEMENTS]);
        let steps = elements[span.start * width..span.end * width].chunks(STEP_ELEMENTS * width);
        steps.enumerate().find_map(|(step, stored)| {
            // Masked elements become NaN, which is outside no range.
            let numbers = &mut numbers[..stored.len() / width];
            unpack(&self.unscaled, stored, Dtype::F64, bytemuck::cast_slice_mut(numbers));
            // A fold has no early exit, so it is vectorised.
            numbers.iter().fold(false, |any, &number| any | is_outside(number)).then_some(())?;
            let mut all = (span.start + step * STEP_ELEMENTS..).zip(numbers.iter().copied());
            let found = all.find(|&(at, number)| is_outside(number) && is_selected(&index_of(at)));
            found.map(|(_, number)| number)
        })
    }
}

/// Whether the stored element at `index` is in the `region` of `view`.
fn shows(view: &View, region: &Region, index: &[u64]) -> bool {
    region.0.iter().enumerate().all(|(axis, positions)| {
        let behind = || view.0.iter().zip(index).filter(|(stored, _)| stored.along == axis);
        positions.clone().any(|position| {
            behind().all(|(stored, &index)| {
                stored.indices.as_ref().map_or(position, |indices| indices.get(position)) == index
            })
        })
    })
}

/// `number` without the digits that come only from widening or from scaling.
fn show(encoding: &Encoding, number: f64) -> String {
    let is_scaled = encoding.scale.or(encoding.offset).is_some() && number.fract() != 0.0;
    let text = if encoding.dtype == Dtype::F32 || is_scaled {
        format!("{:?}", number as f32)
    } else {
        format!("{number:?}")
    };
    text.trim_end_matches(".0").into()
}

fn show_range(encoding: &Encoding, bounds: Bounds) -> String {
    match bounds.map(|bound| bound.map(|bound| show(encoding, bound))) {
        [Some(least), Some(greatest)] => format!("{least} to {greatest}"),
        [Some(least), None] => format!("{least} or more"),
        [None, greatest] => format!("{} or less", greatest.unwrap_or_default()),
    }
}

/// `text`, and for a packed variable also the same in `stored` numbers.
fn with_stored(text: String, stored: &str) -> String {
    if text == stored { text } else { format!("{text} (stored as {stored})") }
}

#[async_trait]
impl Source for RangeCheck {
    fn read(&self, inputs: &[Input], buffers: ReadBuffers) -> Result<Vec<Version>> {
        let ReadBuffers { into, stride, wanted, fetched, stored, stored_stride, scratch } = buffers;
        let buffers = ReadBuffers { into, stride, wanted, fetched, stored, stored_stride, scratch };
        let versions = self.source.read(inputs, buffers)?;
        for (at, input) in inputs.iter().enumerate() {
            self.check(input, wanted, &into[at * stride..])?;
        }
        Ok(versions)
    }

    fn read_memory(&self, inputs: usize, chunk_bytes: u64) -> ReadMemory {
        self.source.read_memory(inputs, chunk_bytes)
    }

    fn fetch_memory(&self, inputs: usize, chunk_bytes: u64) -> Option<FetchMemory> {
        self.source.fetch_memory(inputs, chunk_bytes)
    }

    async fn fetch(
        &self,
        inputs: &[Input],
        wanted: &[Wanted],
        into: &mut [u8],
        stride: usize,
        limits: FetchLimits,
    ) -> Result<Vec<FetchedChunk>> {
        self.source.fetch(inputs, wanted, into, stride, limits).await
    }

    fn request_window(&self) -> u32 {
        self.source.request_window()
    }

    fn stored_size(&self, input: &Input) -> Option<(u64, u64)> {
        self.source.stored_size(input)
    }

    fn pieces(&self, input: &Input, wanted: &Wanted) -> Option<Pieces> {
        self.source.pieces(input, wanted)
    }

    fn reads_parts(&self) -> bool {
        self.source.reads_parts()
    }

    async fn versions(&self, inputs: &[Input]) -> Result<Vec<Version>> {
        self.source.versions(inputs).await
    }

    fn content_version(&self, input: &Input) -> Result<Version> {
        self.source.content_version(input)
    }

    fn is_partly_filled(&self, input: &Input) -> bool {
        self.source.is_partly_filled(input)
    }

    fn check_present(&self, input: &Input) -> Result<()> {
        self.source.check_present(input)
    }

    async fn check_listed(&self, inputs: &[Input]) -> Result<()> {
        self.source.check_listed(inputs).await
    }

    async fn check_readable(&self, inputs: &[Input], check: &AccessCheck) -> Result<()> {
        self.source.check_readable(inputs, check).await
    }

    fn lists_versions(&self) -> bool {
        self.source.lists_versions()
    }

    async fn object_of(&self, input: &Input) -> Option<Location> {
        self.source.object_of(input).await
    }

    fn name(&self, input: &Input) -> String {
        self.source.name(input)
    }

    fn address(&self, input: &Input) -> String {
        self.source.address(input)
    }
}
