//! The stored bytes of a box: those of all the chunks behind it, packed into one run, which the local
//! cache keeps like any chunk.
//!
//! ```text
//!   for each operand that is fetched   count │ version, length │ ... │ bytes │ ...
//! ```

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use gridshift_grid::Input;
use gridshift_storage::{FetchLimits, Version};

use super::{
    MappedSource,
    operand::{Held, Operand},
    stored::{ABSENT, PackedChunks, StoredChunks, combined},
};
use crate::{FetchMemory, FetchedChunk, Result, Source, SourceError, Wanted};

impl Operand {
    /// The room in which [`fetch`](Self::fetch) works.
    fn packing_bytes(&self) -> usize {
        8 + self.max_chunks * (16 + self.fetch_memory(1).map_or(0, |(stride, _)| stride))
    }

    /// [Fetches](Self::fetch) all chunks of an operand that is `held`, into a new buffer.
    pub(super) async fn fetch_owned(
        &self,
        held: &Held,
        limits: &FetchLimits,
    ) -> Result<(Version, Vec<u8>)> {
        let mut bytes = vec![0; self.packing_bytes()];
        let wanted = vec![Wanted::from(&held.region); held.chunks.len()];
        let (version, _) = self.fetch((&held.chunks, &wanted), &mut bytes, limits).await?;
        Ok((version, bytes))
    }

    /// Fetches what is `wanted` of `chunks`, and packs it at the start of `into`. Returns their version and length.
    async fn fetch(
        &self,
        (chunks, wanted): (&[Input], &[Wanted]),
        into: &mut [u8],
        limits: &FetchLimits,
    ) -> Result<(Version, usize)> {
        let stride = self.fetch_memory(1).map_or(0, |(stride, _)| stride);
        let (table, bytes) = into.split_at_mut(8 + 16 * chunks.len());
        let fetched = self.source.fetch(chunks, wanted, bytes, stride, limits.clone()).await?;
        let (mut words, mut end) = (vec![chunks.len() as u64], 0);
        for (index, &FetchedChunk { version, len, .. }) in fetched.iter().enumerate() {
            words.extend([version.0, len.map_or(ABSENT, |len| len as u64)]);
            bytes.copy_within(index * stride..index * stride + len.unwrap_or(0), end);
            end += len.unwrap_or(0);
        }
        table
            .as_chunks_mut()
            .0
            .iter_mut()
            .zip(words)
            .for_each(|(to, word)| *to = word.to_le_bytes());
        Ok((combined(fetched.iter().map(|chunk| chunk.version)), table.len() + end))
    }
}

impl MappedSource {
    /// Whether a fetch takes the chunks of `operand`. Files are not fetched beside an object store's
    /// chunks, since that would block.
    fn fetches(&self, operand: &Operand) -> bool {
        let needs_fetch = self.operands.iter().any(Operand::is_remote);
        operand.held.is_none()
            && operand.is_remote() == needs_fetch
            && operand.fetch_memory(1).is_some()
    }

    /// The memory for fetching so many `boxes`, and how many of them are fetched at once: as many as
    /// make the requests that one fetch of all their chunks would have in flight.
    pub(super) fn fetch_layout(&self, boxes: usize) -> Option<(FetchMemory, usize)> {
        let (mut stride, mut heap_bytes, mut requests, mut at_once) = (0, 0, 0, boxes);
        for operand in self.operands.iter().filter(|operand| self.fetches(operand)) {
            let (_, one) = operand.fetch_memory(operand.max_chunks)?;
            let (_, all) = operand.fetch_memory(boxes * operand.max_chunks)?;
            stride += operand.packing_bytes() as u64;
            (heap_bytes, requests) = (heap_bytes + one.heap_bytes, requests + one.requests);
            at_once = at_once.min((all.requests / one.requests.max(1)) as usize).max(1);
        }
        let memory = FetchMemory {
            stored_stride_bytes: Some(stride.max(1).next_multiple_of(64)),
            heap_bytes: heap_bytes * at_once as u64,
            requests: (requests * at_once as u32).max(1),
        };
        (stride > 0 || self.operands.iter().any(Operand::is_remote)).then_some((memory, at_once))
    }

    pub(super) async fn fetch_boxes(
        &self,
        inputs: &[Input],
        into: &mut [u8],
        stride: usize,
        limits: &FetchLimits,
    ) -> Result<Vec<FetchedChunk>> {
        let at_once = self.fetch_layout(inputs.len()).map_or(1, |(_, at_once)| at_once);
        let boxes = inputs.iter().zip(into.chunks_mut(stride));
        let fetches: Vec<_> =
            boxes.map(|(input, into)| self.fetch_box(input, into, limits)).collect();
        stream::iter(fetches).buffered(at_once).try_collect().await
    }

    async fn fetch_box(
        &self,
        input: &Input,
        into: &mut [u8],
        limits: &FetchLimits,
    ) -> Result<FetchedChunk> {
        let room = |operand| if self.fetches(operand) { operand.packing_bytes() } else { 0 };
        let mut rest = &mut *into;
        let each = self.operands.iter().map(|operand| {
            let own = rest.split_off_mut(..room(operand)).expect("the stride is as announced");
            self.fetch_operand(operand, input, own, limits)
        });
        let fetched = try_join_all(each.collect::<Vec<_>>()).await?;
        let (mut start, mut end) = (0, 0);
        for (operand, (_, len)) in self.operands.iter().zip(&fetched) {
            into.copy_within(start..start + len, end);
            (start, end) = (start + room(operand), end + len);
        }
        Ok(FetchedChunk {
            form: crate::ChunkForm::Stored,
            version: combined(fetched.iter().map(|(version, _)| *version)),
            len: Some(end),
        })
    }

    /// The version of `operand` in a box, and the length of what was put in `into` for it.
    async fn fetch_operand(
        &self,
        operand: &Operand,
        input: &Input,
        into: &mut [u8],
        limits: &FetchLimits,
    ) -> Result<(Version, usize)> {
        if let Some(held) = &operand.held {
            let fetch_once = || async {
                if !operand.is_remote() {
                    return Ok((
                        combined(operand.source.versions(&held.chunks).await?),
                        Vec::new(),
                    ));
                }
                operand.fetch_owned(held, limits).await
            };
            return Ok((held.fetched.get_or_try_init(fetch_once).await?.0, 0));
        }
        let chunks = operand.chunks(&self.boxes, input);
        if self.fetches(operand) {
            let wanted = operand.wanted_of_chunks(&self.boxes, input);
            return operand.fetch((&chunks, &wanted), into, limits).await;
        }
        Ok((combined(operand.source.versions(&chunks).await?), 0))
    }

    /// Splits the `packed` bytes of a box, if it was fetched, by operand.
    pub(super) fn unpack<'a>(
        &self,
        input: &Input,
        mut packed: Option<&'a [u8]>,
    ) -> Result<PackedChunks<'a>> {
        let parse = |operand: &Operand| {
            let Some(packed) = packed.as_mut().filter(|_| self.fetches(operand)) else {
                return Some(None);
            };
            let expected = operand.chunks(&self.boxes, input).len();
            StoredChunks::parse(packed, operand.fetch_memory(1)?.0)
                .filter(|own| own.entries.len() == 2 * expected)
                .map(Some)
        };
        let each: Option<_> = self.operands.iter().map(parse).collect();
        each.ok_or_else(|| SourceError::corrupt(self.name(input), "its cached copy is damaged"))
    }
}
