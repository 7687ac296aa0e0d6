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
    /// `blosc[:COMPRESSOR][:LEVEL]`, with the bytes shuffled.
    Blosc(BloscCompressor, u8),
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
    /// Whether the codec has a streaming form with the same bytes. A Blosc chunk begins with the
    /// offsets of all its compressed blocks. The matches that `miniz_oxide` finds at level 1 depend
    /// on how its input is cut.
    pub fn can_stream(self) -> bool {
        !matches!(self, Self::Blosc(..) | Self::Gzip(1))
    }

    /// Refuses a level that the compressor does not have.
    pub(crate) fn check(self) -> Result<(), InvalidRequest> {
        match self {
            Self::None | Self::Zstd(-7..=22) | Self::Gzip(0..=9) | Self::Blosc(_, 0..=9) => Ok(()),
            _ => Err(malformed(self)),
        }
    }
}

fn malformed(codec: impl fmt::Display) -> InvalidRequest {
    InvalidRequest::option(
        Flag::Codec.with(codec),
        "there is no such codec or level",
        "write none, zstd[:-7..22], gzip[:0..9] or blosc[:lz4|lz4hc|blosclz|zstd|zlib][:0..9]",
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
            Self::Blosc(compressor, level) => write!(f, "blosc:{compressor}:{level}"),
        }
    }
}

impl FromStr for Codec {
    type Err = InvalidRequest;

    fn from_str(text: &str) -> Result<Self, InvalidRequest> {
        let bad_level = |_| malformed(text);
        let codec = match text.split(':').collect::<Vec<_>>()[..] {
            ["none"] => Self::None,
            ["zstd"] => Self::default(),
            ["zstd", level] => Self::Zstd(level.parse().map_err(bad_level)?),
            ["gzip"] => Self::Gzip(5),
            ["gzip", level] => Self::Gzip(level.parse().map_err(bad_level)?),
            ["blosc"] => Self::Blosc(BloscCompressor::Lz4, 5),
            ["blosc", either] => match either.parse() {
                Ok(level) => Self::Blosc(BloscCompressor::Lz4, level),
                Err(_) => Self::Blosc(either.parse()?, 5),
            },
            ["blosc", name, level] => Self::Blosc(name.parse()?, level.parse().map_err(bad_level)?),
            _ => return Err(malformed(text)),
        };
        codec.check().map(|()| codec)
    }
}
