//! How result chunks are compressed.

use std::{fmt, str::FromStr};

use gridshift_failure::Flag;
use gridshift_grid::{InvalidRequest, keyword_enum};
use serde::{Deserialize, Serialize};

/// The compression of result chunks, with its level.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Codec {
    /// `none`
    None,
    /// `zstd[:LEVEL]`
    Zstd(i32),
    /// `gzip[:LEVEL]`
    Gzip(u32),
    /// `blosc[:COMPRESSOR][:LEVEL][:SHUFFLING]`
    Blosc(BloscCompressor, u8, Shuffling),
    /// `zlib[:LEVEL][:noshuffle]`: the shuffle and deflate filters of HDF5.
    Zlib(u8, Shuffling),
}

keyword_enum! {
    /// Whether the bytes or the bits of all elements are sorted by their place before compression.
    Shuffling as "shuffle" {
        None = "noshuffle",
        Bytes = "shuffle",
        Bits = "bitshuffle",
    }
}

keyword_enum! {
    /// The compressor that Blosc applies to its blocks.
    BloscCompressor as "blosc compressor" {
        Lz4 = "lz4",
        Lz4Hc = "lz4hc",
        BloscLz = "blosclz",
        Zstd = "zstd",
        Zlib = "zlib",
    }
}

impl Codec {
    /// `blosc` with its defaults.
    pub const SHUFFLED_LZ4: Self = Self::Blosc(BloscCompressor::Lz4, 5, Shuffling::Bytes);

    /// Whether the codec has a streaming form with the same bytes. Blosc's compresses twice, so only its
    /// fastest setting has one. The matches that `miniz_oxide` finds at level 1 depend on how its input
    /// is cut, and libdeflate takes only whole buffers.
    pub fn can_stream(self) -> bool {
        self == Self::SHUFFLED_LZ4
            || !matches!(self, Self::Blosc(..) | Self::Gzip(1) | Self::Zlib(..))
    }

    /// Refuses a level that the compressor does not have.
    pub(crate) fn check(self) -> Result<(), InvalidRequest> {
        match self {
            Self::None
            | Self::Zstd(-7..=22)
            | Self::Gzip(0..=9)
            | Self::Blosc(_, 0..=9, _)
            | Self::Zlib(0..=9, Shuffling::None | Shuffling::Bytes) => Ok(()),
            _ => Err(malformed(self)),
        }
    }
}

fn malformed(codec: impl fmt::Display) -> InvalidRequest {
    InvalidRequest::option(
        Flag::Codec.with(codec),
        "there is no such codec or level",
        "write none, zstd[:-7..22], gzip[:0..9], zlib[:0..9][:noshuffle] or \
         blosc[:lz4|lz4hc|blosclz|zstd|zlib][:0..9][:noshuffle|bitshuffle]",
    )
}

impl Default for Codec {
    fn default() -> Self {
        Self::Zstd(1)
    }
}

impl fmt::Display for Codec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::None => f.write_str("none"),
            Self::Zstd(level) => write!(f, "zstd:{level}"),
            Self::Gzip(level) => write!(f, "gzip:{level}"),
            Self::Blosc(name, level, Shuffling::Bytes) => write!(f, "blosc:{name}:{level}"),
            Self::Blosc(name, level, shuffling) => write!(f, "blosc:{name}:{level}:{shuffling}"),
            Self::Zlib(level, Shuffling::Bytes) => write!(f, "zlib:{level}"),
            Self::Zlib(level, shuffling) => write!(f, "zlib:{level}:{shuffling}"),
        }
    }
}

impl FromStr for Codec {
    type Err = InvalidRequest;

    fn from_str(text: &str) -> Result<Self, InvalidRequest> {
        let bad_level = |_| malformed(text);
        let mut words: Vec<_> = text.split(':').collect();
        let may_shuffle = ["blosc", "zlib"].contains(&words[0]);
        let shuffling = words.pop_if(|last| may_shuffle && Shuffling::NAMES.contains(last));
        let shuffling = shuffling.map_or(Ok(Shuffling::Bytes), str::parse)?;
        let codec = match words[..] {
            ["none"] => Self::None,
            ["zstd"] => Self::default(),
            ["zstd", level] => Self::Zstd(level.parse().map_err(bad_level)?),
            ["gzip"] => Self::Gzip(5),
            ["gzip", level] => Self::Gzip(level.parse().map_err(bad_level)?),
            ["zlib"] => Self::Zlib(1, shuffling),
            ["zlib", level] => Self::Zlib(level.parse().map_err(bad_level)?, shuffling),
            ["blosc"] => Self::Blosc(BloscCompressor::Lz4, 5, shuffling),
            ["blosc", either] => match either.parse() {
                Ok(level) => Self::Blosc(BloscCompressor::Lz4, level, shuffling),
                Err(_) => Self::Blosc(either.parse()?, 5, shuffling),
            },
            ["blosc", name, level] => {
                Self::Blosc(name.parse()?, level.parse().map_err(bad_level)?, shuffling)
            }
            _ => return Err(malformed(text)),
        };
        codec.check().map(|()| codec)
    }
}
