//! A composite block: a table of lengths, and then a block of each child that has one.
//!
//! ```text
//!   decompressed length, or 0 │ length 0 │ length 1 │ ... │ part 0 │ part 1 │ ...
//! ```
//!
//! All numbers take 8 bytes. The number of parts is fixed by the exchange, and any may be empty.

use bytemuck::pod_read_unaligned;
use smallvec::SmallVec;

use crate::{
    BlockCodec, Error, WrittenBlock,
    block::{bitpack::BitPacking, writer::OUTPUT_FITS},
    values::key::unaligned,
};

const MALFORMED: Error = Error::Malformed("its parts do not match its table of lengths");

/// The format of a container with a given number of parts. As a codec, it compresses each part.
#[derive(Debug)]
pub(crate) struct ContainerFormat {
    pub parts: usize,
    pub codec: BitPacking,
}

impl ContainerFormat {
    /// The length of a container whose parts are all empty.
    pub fn table_bytes(&self) -> usize {
        8 * (1 + self.parts)
    }

    pub fn parse<'a>(&self, block: &'a [u8]) -> Result<SmallVec<[&'a [u8]; 6]>, Error> {
        let (table, mut rest) = block.split_at_checked(self.table_bytes()).ok_or(MALFORMED)?;
        let parts = unaligned::<u64>(&table[8..]).map(|len| rest.split_off(..len as usize));
        let parts: Option<_> = parts.collect();
        parts.filter(|_| rest.is_empty()).ok_or(MALFORMED)
    }

    /// Writes a container whose parts `write_part` makes in turn. The counts are those of the first.
    pub fn write_each(
        &self,
        out: &mut [u8],
        mut write_part: impl FnMut(usize, &mut [u8]) -> WrittenBlock,
    ) -> WrittenBlock {
        let (mut container, mut first) = (self.writer(out).expect(OUTPUT_FITS), None);
        for index in 0..self.parts {
            let written = write_part(index, container.rest());
            container.close_part(index, written.len);
            first.get_or_insert(written);
        }
        WrittenBlock { len: container.len, ..first.expect("a container has parts") }
    }

    /// Starts an empty container. `None` if `out` is too short for the table.
    pub fn writer<'a>(&self, out: &'a mut [u8]) -> Option<ContainerWriter<'a>> {
        out.get_mut(..self.table_bytes())?.fill(0);
        Some(ContainerWriter { out, len: self.table_bytes() })
    }
}

/// Writes the parts of a container, in ascending order.
pub(crate) struct ContainerWriter<'a> {
    out: &'a mut [u8],
    /// The container's length so far.
    pub len: usize,
}

impl ContainerWriter<'_> {
    /// The free space after the closed parts.
    pub fn rest(&mut self) -> &mut [u8] {
        &mut self.out[self.len..]
    }

    /// Makes the first `len` bytes of the free space the part with this `index`.
    pub fn close_part(&mut self, index: usize, len: usize) {
        self.out[8 * (1 + index)..][..8].copy_from_slice(&(len as u64).to_ne_bytes());
        self.len += len;
    }

    /// Copies `part` into the container. `None` if it does not fit.
    pub fn copy_part(&mut self, index: usize, part: &[u8]) -> Option<()> {
        self.rest().get_mut(..part.len())?.copy_from_slice(part);
        self.close_part(index, part.len());
        Some(())
    }
}

impl BlockCodec for ContainerFormat {
    fn compress(&self, block: &[u8], out: &mut [u8]) -> Option<usize> {
        let mut writer = self.writer(out)?;
        for (index, part) in self.parse(block).ok()?.into_iter().enumerate() {
            match self.codec.compress(part, writer.rest()) {
                Some(len) => writer.close_part(index, len),
                None => writer.copy_part(index, part)?,
            }
        }
        let len = writer.len;
        out[..8].copy_from_slice(&(block.len() as u64).to_ne_bytes());
        (len < block.len()).then_some(len)
    }

    fn decompressed_len(&self, block: &[u8]) -> Option<usize> {
        Some(pod_read_unaligned::<u64>(block.get(..8)?) as usize).filter(|&len| len > 0)
    }

    fn decompress(&self, block: &[u8], out: &mut [u8]) -> Result<usize, Error> {
        let len = self.decompressed_len(block).ok_or(MALFORMED)?;
        let mut writer = out.get_mut(..len).and_then(|out| self.writer(out)).ok_or(MALFORMED)?;
        for (index, part) in self.parse(block)?.into_iter().enumerate() {
            if self.codec.decompressed_len(part).is_some() {
                let len = self.codec.decompress(part, writer.rest())?;
                writer.close_part(index, len);
            } else {
                writer.copy_part(index, part).ok_or(MALFORMED)?;
            }
        }
        if writer.len == len { Ok(len) } else { Err(MALFORMED) }
    }
}
