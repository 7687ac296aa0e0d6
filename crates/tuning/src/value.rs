//! The types that a setting can have, and how each is written.

use std::{cmp::Ordering, time::Duration};

use bytesize::ByteSize;

/// A type that a setting can have. Both methods are given the setting's `key`, because an integer
/// whose key ends in `_bytes` is written with a unit.
pub(crate) trait SettingValue: PartialOrd + Sized {
    fn parse(key: &str, text: &str) -> Option<Self>;

    /// The text that [`Self::parse`] turns back into exactly this value. It has no white space.
    fn format(&self, key: &str) -> String;
}

impl SettingValue for u64 {
    fn parse(key: &str, text: &str) -> Option<Self> {
        let size = || text.parse::<ByteSize>().ok().filter(|_| key.ends_with("_bytes"));
        text.parse().ok().or_else(|| Some(size()?.0))
    }

    fn format(&self, key: &str) -> String {
        let units = [("TiB", 40), ("GiB", 30), ("MiB", 20), ("KiB", 10)];
        let unit = units.into_iter().find(|&(_, bits)| self.trailing_zeros() >= bits);
        match unit.filter(|_| *self > 0 && key.ends_with("_bytes")) {
            Some((unit, bits)) => format!("{}{unit}", self >> bits),
            None => self.to_string(),
        }
    }
}

macro_rules! narrow_integers {
    ($($type:ty),*) => {$(
        impl SettingValue for $type {
            fn parse(key: &str, text: &str) -> Option<Self> {
                u64::parse(key, text)?.try_into().ok()
            }

            fn format(&self, key: &str) -> String {
                u64::try_from(*self).map_or_else(|_| self.to_string(), |wide| wide.format(key))
            }
        }
    )*};
}
narrow_integers!(u32, usize);

macro_rules! written_as_in_rust {
    ($($type:ty),*) => {$(
        impl SettingValue for $type {
            fn parse(_: &str, text: &str) -> Option<Self> {
                text.parse().ok()
            }

            fn format(&self, _: &str) -> String {
                self.to_string()
            }
        }
    )*};
}
written_as_in_rust!(bool, f64, i32, u8);

impl SettingValue for Duration {
    fn parse(_: &str, text: &str) -> Option<Self> {
        humantime::parse_duration(text).ok()
    }

    fn format(&self, _: &str) -> String {
        humantime::format_duration(*self).to_string().replace(' ', "")
    }
}

/// A time as a multiple of the peer timeout (`--silence`), written as `3` or as `1/8`.
#[derive(Clone, Copy, Debug)]
pub struct PeerTimeouts {
    pub(crate) numerator: u32,
    /// Never zero.
    pub(crate) denominator: u32,
}

impl PeerTimeouts {
    pub(crate) fn of(self, peer_timeout: Duration) -> Duration {
        peer_timeout.saturating_mul(self.numerator) / self.denominator
    }
}

impl PartialEq for PeerTimeouts {
    fn eq(&self, other: &Self) -> bool {
        self.partial_cmp(other) == Some(Ordering::Equal)
    }
}

impl PartialOrd for PeerTimeouts {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        let scaled = |a: &Self, b: &Self| u64::from(a.numerator) * u64::from(b.denominator);
        Some(scaled(self, other).cmp(&scaled(other, self)))
    }
}

impl SettingValue for PeerTimeouts {
    fn parse(_: &str, text: &str) -> Option<Self> {
        let (numerator, denominator) = text.split_once('/').unwrap_or((text, "1"));
        let denominator = denominator.parse().ok().filter(|&it| it > 0)?;
        Some(Self { numerator: numerator.parse().ok()?, denominator })
    }

    fn format(&self, _: &str) -> String {
        match self.denominator {
            1 => self.numerator.to_string(),
            denominator => format!("{}/{denominator}", self.numerator),
        }
    }
}

/// Units for the defaults and ranges in `sections/`.
pub(crate) mod units {
    pub use std::time::Duration;

    pub const KIB: u64 = 1 << 10;
    pub const MIB: u64 = 1 << 20;
    pub const GIB: u64 = 1 << 30;

    pub const fn millis(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    pub const fn secs(secs: u64) -> Duration {
        Duration::from_secs(secs)
    }
}
