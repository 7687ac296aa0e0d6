//! The codecs of a chunk whose parts can be decoded alone.
//!
//! ```text
//!   elements ── filters, element by element ──► packed bytes ── container ──► head │ part │ part ...
//! ```
//!
//! The *container* is Blosc, GRIB, or nothing. Its *head* says where the parts lie, and is not trusted. Any
//! other codec, and any checksum, means that a chunk has no parts.

use std::{io, ops::Range};

use super::{
    CodecStep, Decompressors,
    blosc::Blosc,
    blosc_blocks::{BlockReader, BlockTable},
    decompress::block_compressor_bound,
    filter::ElementFilter,
    grib::{Grib, PackedField, ValueCounter},
};

/// The most parts that a chunk of `chunk_bytes` is read in. It bounds the memory for lists of them.
pub(crate) fn max_parts(chunk_bytes: u64) -> u64 {
    128 + (chunk_bytes >> 15)
}

/// What one codec is to a reader of parts.
pub(crate) enum PartCodec {
    Filter(ElementFilter),
    Container(Container),
}

/// A codec that stores parts behind a head.
#[derive(Clone, Copy)]
pub(crate) enum Container {
    Blosc(Blosc),
    Grib(Grib),
}

/// The codecs of an array whose chunks have parts.
pub(crate) struct PartCodecs {
    /// The filters, in the order in which they were applied.
    filters: Vec<ElementFilter>,
    container: Option<Container>,
    width: usize,
}

/// What the first bytes of a chunk say.
pub(crate) enum Head<'a> {
    /// The head has at least this many bytes, which is more than were given and fits in the chunk.
    Longer(usize),
    /// This chunk can only be decoded whole.
    NoParts,
    Table(PartTable<'a>),
}

/// Where the packed bytes of one chunk are stored.
pub(crate) enum PartTable<'a> {
    /// They follow a head of this length, as they are.
    Plain(usize),
    Blosc(BlockTable<'a>),
    Grib(PackedField<'a>),
}

/// Why some packed bytes cannot be given.
pub(crate) enum PartError {
    NotFetched,
    Damaged(io::Error),
}

impl From<io::Error> for PartError {
    fn from(error: io::Error) -> Self {
        Self::Damaged(error)
    }
}

impl PartCodecs {
    /// `None` unless `steps`, applied to elements of `width` bytes, leave parts.
    pub(super) fn of(steps: &[CodecStep], width: usize) -> Option<Self> {
        let mut parts = Self { filters: Vec::new(), container: None, width };
        for step in steps {
            let (CodecStep::Decoder(decoder), None) = (step, &parts.container) else { return None };
            match decoder.part_codec()? {
                PartCodec::Filter(filter) if filter.widths().0 == parts.packed_width() => {
                    parts.filters.push(filter);
                }
                PartCodec::Filter(_) => return None,
                PartCodec::Container(Container::Grib(grib))
                    if grib.width() != parts.packed_width() =>
                {
                    return None;
                }
                PartCodec::Container(container) => parts.container = Some(container),
            }
        }
        Some(parts)
    }

    /// The size of an element after the filters.
    pub fn packed_width(&self) -> usize {
        self.filters.last().map_or(self.width, |filter| filter.widths().1)
    }

    pub fn has_filters(&self) -> bool {
        !self.filters.is_empty()
    }

    /// Whether the start of a chunk must be read to find its parts.
    pub fn has_head(&self) -> bool {
        self.container.is_some()
    }

    fn blosc(&self) -> Option<Blosc> {
        if let Some(Container::Blosc(blosc)) = self.container { Some(blosc) } else { None }
    }

    /// The packed size of a part, as far as the metadata tells.
    pub fn usual_part_bytes(&self) -> u64 {
        self.blosc().map_or(self.packed_width() as u64, Blosc::usual_block_bytes)
    }

    /// The decoded size of a part, if any box of a chunk of up to `chunk_bytes` can be read in memory
    /// that is proportional to the box.
    pub fn clipped_part_bytes(&self, chunk_bytes: u64) -> Option<u64> {
        let bytes =
            self.usual_part_bytes().div_ceil(self.packed_width() as u64) * self.width as u64;
        match self.container {
            None => Some(bytes),
            Some(Container::Blosc(_)) => {
                (chunk_bytes.div_ceil(bytes) <= max_parts(chunk_bytes)).then_some(bytes)
            }
            // Each field has its own packing, and only the simple one has parts.
            Some(Container::Grib(_)) => None,
        }
    }

    /// How much of the start of a chunk of so many `elements` holds its head, as a rule.
    pub fn usual_head_bytes(&self, elements: u64) -> usize {
        match self.container {
            None => 1,
            Some(Container::Blosc(blosc)) => {
                let usual = blosc.usual_head_bytes(elements * self.packed_width() as u64);
                usual.min(self.max_head_bytes(elements * self.width as u64)) as usize
            }
            Some(Container::Grib(_)) => Grib::head_lengths(elements)[0],
        }
    }

    /// The longest head that is read of a chunk of `chunk_bytes`.
    pub fn max_head_bytes(&self, chunk_bytes: u64) -> u64 {
        match self.container {
            None => 0,
            Some(Container::Blosc(_)) => BlockTable::head_bytes_for(max_parts(chunk_bytes)),
            Some(Container::Grib(_)) => {
                Grib::head_lengths(chunk_bytes / self.width as u64)[2] as u64
            }
        }
    }

    /// The scratch space of a [`PartReader`], for chunks of up to `packed_bytes`.
    pub fn max_block_bytes(&self, packed_bytes: u64) -> u64 {
        self.blosc().map_or(0, |blosc| blosc.max_block_bytes.min(packed_bytes))
    }

    /// The most that one part of such a chunk takes in the store, if it is compressed.
    pub fn max_stored_block_bytes(&self, packed_bytes: u64) -> u64 {
        block_compressor_bound(self.max_block_bytes(packed_bytes))
    }

    /// Reads the `start` of a chunk of so many `elements`, which takes `stored_bytes`. The error says
    /// what is wrong with it.
    pub fn read_head<'a>(
        &self,
        start: &'a [u8],
        stored_bytes: u64,
        elements: u64,
    ) -> Result<Head<'a>, String> {
        let packed_bytes = elements * self.packed_width() as u64;
        match self.container {
            None if stored_bytes == packed_bytes => Ok(Head::Table(PartTable::HEADLESS)),
            None => Err(format!("it has {stored_bytes} bytes instead of {packed_bytes}")),
            Some(Container::Grib(grib)) => {
                Ok(grib.read_head(start, stored_bytes as usize, elements))
            }
            Some(Container::Blosc(blosc)) => {
                let max_blocks = max_parts(elements * self.width as u64);
                BlockTable::read(start, (stored_bytes, packed_bytes), (blosc, max_blocks))
                    .map_err(|error| format!("it cannot be decoded ({error})"))
            }
        }
    }

    /// The elements behind the first `count` packed ones in `packed`. Both buffers are overwritten.
    pub fn undo_filters<'a>(
        &self,
        count: usize,
        mut packed: &'a mut [u8],
        mut spare: &'a mut [u8],
    ) -> io::Result<&'a mut [u8]> {
        for filter in self.filters.iter().rev() {
            filter.undo(&packed[..count * filter.widths().1], spare)?;
            std::mem::swap(&mut packed, &mut spare);
        }
        Ok(&mut packed[..count * self.width])
    }
}

impl PartTable<'_> {
    /// The table of a chunk without a container.
    pub const HEADLESS: Self = Self::Plain(0);

    /// The length of the head.
    pub fn head_bytes(&self) -> usize {
        match self {
            Self::Plain(head_bytes) => *head_bytes,
            Self::Blosc(blocks) => blocks.head_bytes(),
            Self::Grib(field) => field.head_bytes(),
        }
    }

    /// The packed size of a part.
    pub fn part_bytes(&self) -> u64 {
        match self {
            Self::Plain(_) | Self::Grib(_) => 1,
            Self::Blosc(blocks) => blocks.block_bytes(),
        }
    }

    /// The stored ranges that hold the ascending `packed` ones. They ascend, and follow the head.
    pub fn stored_ranges(
        &self,
        packed: impl Iterator<Item = Range<u64>> + Send + 'static,
    ) -> Box<dyn Iterator<Item = Range<u64>> + Send + '_> {
        match *self {
            Self::Plain(head) => Box::new(
                packed.map(move |range| head as u64 + range.start..head as u64 + range.end),
            ),
            Self::Blosc(ref blocks) => Box::new(blocks.stored_ranges(packed).into_iter()),
            Self::Grib(ref field) => {
                let mut counter = field.counter();
                Box::new(packed.filter_map(move |range| field.stored_range(range, &mut counter)))
            }
        }
    }
}

/// Gives packed bytes of one chunk. It is fastest if they are asked for in ascending order.
pub(crate) enum PartReader<'a> {
    Plain(usize),
    Blosc(BlockReader<'a>),
    Grib(ValueCounter<'a>, PackedField<'a>),
}

impl<'a> PartReader<'a> {
    /// `scratch` is at least as long as [`PartCodecs::max_block_bytes`].
    pub fn new(
        table: PartTable<'a>,
        scratch: &'a mut [u8],
        decompressors: &'a mut Decompressors,
    ) -> Self {
        match table {
            PartTable::Plain(head_bytes) => Self::Plain(head_bytes),
            PartTable::Grib(field) => Self::Grib(field.counter(), field),
            PartTable::Blosc(blocks) => {
                Self::Blosc(BlockReader::new(blocks, scratch, decompressors))
            }
        }
    }

    /// Fills `into` with the packed bytes from `offset` on. `stored` gives the fetched bytes that follow
    /// an offset in the stored chunk.
    pub fn read<'s>(
        &mut self,
        offset: u64,
        into: &mut [u8],
        stored: impl Fn(u64) -> &'s [u8],
    ) -> Result<(), PartError> {
        match self {
            Self::Plain(head_bytes) => {
                let bytes = stored(*head_bytes as u64 + offset).get(..into.len());
                into.copy_from_slice(bytes.ok_or(PartError::NotFetched)?);
                Ok(())
            }
            Self::Grib(counter, field) => field.read((offset, counter), into, stored),
            Self::Blosc(blocks) => blocks.read(offset as usize, into, stored),
        }
    }
}
