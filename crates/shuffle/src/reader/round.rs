//! The input chunks that a batch has in memory.

use std::ops::Add;

use gridshift_events::Event;
use gridshift_formats::ReadBuffers;
use gridshift_grid::Input;
use gridshift_reduce::Chunk;
use gridshift_runtime::{Buffer, Reservation};
use gridshift_storage::MissingValues;
use gridshift_timing::{Activity, during};

use super::{cached_fetch::FetchedRound, context::ReaderContext, inputs::BatchInputs};
use crate::{appends::PartlyFilledHashes, version_hash::version_hash};

/// The decoded chunks of one round. The buffers are reused from round to round.
pub(super) struct RoundBuffer {
    /// The position of the round's first input among the batch's.
    first: usize,
    /// The round's inputs, each with the hash of its version.
    inputs: Vec<(Input, u64)>,
    /// The further hashes of each of those inputs.
    partly_filled: Vec<PartlyFilledHashes>,
    /// The first tile and the missing values of each of those inputs. Empty unless the task counts them.
    missing: Vec<(Option<u32>, MissingValues)>,
    /// The elements of the round's chunks. If chunks are fetched straight into place, this is the
    /// fetch's buffer, and `None` between rounds.
    elements: Option<Buffer>,
    /// The source's scratch space.
    scratch: Buffer,
}

impl RoundBuffer {
    /// An empty buffer, which holds all that is left of `reservation`.
    pub fn new(context: &ReaderContext, mut reservation: Reservation) -> Self {
        let (sizing, buffer_pool) = (&context.sizing().reader, &context.budgets.buffer_pool);
        let elements = Some(buffer_pool.carve(&mut reservation, sizing.decoded_bytes));
        let scratch = buffer_pool.buffer(reservation, sizing.read_memory.scratch_bytes as usize);
        let (inputs, partly_filled, missing) = Default::default();
        Self { first: 0, inputs, partly_filled, missing, elements, scratch }
    }

    /// Reads and decodes the round with this `index`, which has been `fetched` if the source needs
    /// that.
    pub fn read(
        &mut self,
        context: &ReaderContext,
        batch: &BatchInputs,
        index: usize,
        mut fetched: Option<FetchedRound>,
    ) -> gridshift_formats::Result<()> {
        let sizing = &context.sizing().reader;
        let mut divided = Vec::new();
        if let Some((cached, round)) = context.cached_fetch.as_ref().zip(fetched.as_mut()) {
            // The read may overwrite the fetched bytes, and leaves a chunk's pieces in their place.
            let as_fetched;
            (divided, as_fetched) = round.copies.drain(..).partition(|copy| copy.pieces.is_some());
            cached.put(context, as_fetched, &round.buffer);
        }
        let (mut stored, fetched) = fetched.map(|fetched| (fetched.buffer, fetched.chunks)).unzip();
        if sizing.decoded_bytes == 0 {
            self.elements = stored.take();
        }
        let stored_stride = sizing.read_memory.fetch.and_then(|fetch| fetch.stored_stride_bytes);
        let inputs = batch.round(context, index);
        let is_partly_filled: Vec<_> =
            inputs.iter().map(|input| context.source.is_partly_filled(input)).collect();
        let task = &context.attempt.task;
        let counted = context.attempt.counts_missing_values().then(|| task.sub_shuffle.region());
        let wanted = batch.wanted(context, &inputs);
        let mapped = counted.as_ref().map(|region| task.pipeline.mapped_region(region));
        let buffers = ReadBuffers {
            into: self.elements.as_deref_mut().unwrap_or_default(),
            stride: sizing.stride_bytes as usize,
            wanted: Some(&wanted),
            fetched: fetched.as_deref().unwrap_or_default(),
            stored: stored.as_deref_mut().unwrap_or_default(),
            stored_stride: stored_stride.unwrap_or(0) as usize,
            scratch: &mut self.scratch,
        };
        let (source, attempt) = (&*context.source, &context.attempt);
        let read = || {
            if !batch.is_suspect && !attempt.has_untrusted_input {
                return source.read_and_count(&inputs, buffers, mapped.as_ref());
            }
            Event::DecodingInChild { inputs: inputs.len() }.emit();
            let encode_task = || attempt.task.encode_for_child(attempt.recent_since);
            context.worker.sources.read_in_child(
                source,
                &encode_task,
                &inputs,
                buffers,
                mapped.as_ref(),
            )
        };
        // This is timed as decoding, except where the source itself records a wait for a file.
        let reads = during(Activity::Decoding, read)?;
        if let Some(cached) = &context.cached_fetch
            && let Some(buffer) = stored.as_ref().or(self.elements.as_ref())
        {
            cached.put(context, divided, buffer);
        }
        let size = |input: &Input| {
            let whole = (1, batch.elements_read(context, input, &wanted) * context.element_bytes);
            context.source.stored_size(input).unwrap_or(whole)
        };
        let (chunks, bytes) = inputs.iter().map(size).fold((0, 0), |a, b| (a.0 + b.0, a.1 + b.1));
        let mut pending = context.report_state.pending();
        pending.costs.input_chunks += chunks;
        pending.costs.bytes_read += bytes;
        drop(pending);

        let numbers = batch.numbers_in(index).iter();
        let elements = self.elements.as_deref().unwrap_or_default();
        let own = |at: usize| &elements[at * sizing.stride_bytes as usize..];
        let count = |(at, &number): (usize, &u32)| {
            let missing =
                task.missing_values((&inputs[at].region, reads[at], own(at)), counted.as_ref()?);
            Some((task.sub_shuffle.tiles_of(number).next(), missing))
        };
        self.missing = numbers.clone().enumerate().map_while(count).collect();
        let hash = |(at, &number): (usize, &u32)| {
            if is_partly_filled[at] {
                PartlyFilledHashes::of(task, number, reads[at].version, own(at))
            } else {
                PartlyFilledHashes::default()
            }
        };
        self.partly_filled = numbers.clone().enumerate().map(hash).collect();
        let hashes = numbers.zip(reads).map(|(&number, read)| version_hash(number, read.version));
        self.inputs = inputs.into_iter().zip(hashes).collect();
        self.first = batch.rounds[index].positions.start;
        Ok(())
    }

    /// Frees the round's memory if it belongs to a fetch, since the next fetch may need it.
    pub fn release(&mut self, context: &ReaderContext) {
        self.inputs.clear();
        self.elements.take_if(|_| context.sizing().reader.decoded_bytes == 0);
    }

    /// Those of the ascending positions in `pieces` that are in this round.
    pub fn present<'a>(&self, pieces: &'a [u32]) -> &'a [u32] {
        let before = |end: usize| pieces.partition_point(|&position| (position as usize) < end);
        &pieces[before(self.first)..before(self.first + self.inputs.len())]
    }

    /// The sum for the inputs at the `present` positions.
    pub fn partly_filled(&self, present: &[u32]) -> PartlyFilledHashes {
        let each = present.iter().map(|&at| self.partly_filled[at as usize - self.first]);
        each.fold(PartlyFilledHashes::default(), Add::add)
    }

    /// The missing values of those inputs at the `present` positions whose first tile is `tile`.
    pub fn missing(&self, present: &[u32], tile: u32) -> MissingValues {
        let each = present.iter().map_while(|&at| self.missing.get(at as usize - self.first));
        each.filter(|(first, _)| *first == Some(tile)).map(|(_, missing)| *missing).sum()
    }

    /// The chunks at the `present` positions, and the sum of the hashes of their versions.
    pub fn chunks(&self, context: &ReaderContext, present: &[u32]) -> (Vec<Chunk<'_>>, u64) {
        let (stride, mut hashes) = (context.sizing().reader.stride_bytes as usize, 0_u64);
        let chunk = |&position: &u32| {
            let index = position as usize - self.first;
            let (input, hash) = &self.inputs[index];
            hashes = hashes.wrapping_add(*hash);
            let len = (input.region.elements() * context.element_bytes) as usize;
            let elements = self.elements.as_ref().expect("the round is in memory");
            Chunk { region: &input.region, bytes: &elements[index * stride..][..len] }
        };
        (present.iter().map(chunk).collect(), hashes)
    }
}
