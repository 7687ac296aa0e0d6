//! The types that a setting can have, and how each is written.

use std::time::Duration;

use bytesize::ByteSize;

/// A type that a setting can have. Both methods are given the setting's `name`, because an integer
/// whose name ends in `_bytes` is written with a unit.
pub(crate) trait SettingValue: PartialOrd + Sized {
    fn parse(name: &str, text: &str) -> Option<Self>;

    /// The text that [`Self::parse`] turns back into exactly this value, without white space.
    fn format(&self, name: &str) -> String;
}

impl SettingValue for u64 {
    fn parse(name: &str, text: &str) -> Option<Self> {
        let size = || text.parse::<ByteSize>().ok().filter(|_| name.ends_with("_bytes"));
        text.parse().ok().or_else(|| Some(size()?.0))
    }

    fn format(&self, name: &str) -> String {
        let units = [("TiB", 40), ("GiB", 30), ("MiB", 20), ("KiB", 10)];
        let unit = units.into_iter().find(|&(_, bits)| self.trailing_zeros() >= bits);
        match unit.filter(|_| *self > 0 && name.ends_with("_bytes")) {
            Some((unit, bits)) => format!("{}{unit}", self >> bits),
            None => self.to_string(),
        }
    }
}

impl SettingValue for bool {
    fn parse(_: &str, text: &str) -> Option<Self> {
        text.parse().ok()
    }

    fn format(&self, _: &str) -> String {
        self.to_string()
    }
}

impl SettingValue for Duration {
    fn parse(_: &str, text: &str) -> Option<Self> {
        humantime::parse_duration(text).ok()
    }

    fn format(&self, _: &str) -> String {
        humantime::format_duration(*self).to_string().replace(' ', "")
    }
}
