//! Formats numbers and tables for people.

use std::{fmt::Display, time::Duration};

use bytesize::ByteSize;
use indicatif::HumanCount;

/// A size in decimal units, such as `12.6 GB`.
pub fn size(bytes: u64) -> impl Display {
    ByteSize(bytes).display().si()
}

/// A size in binary units, as budgets are given, such as `2.0 GiB`.
pub fn budget(bytes: u64) -> impl Display {
    ByteSize(bytes).display().iec()
}

/// A number and its noun, such as `1 node` or `1,000 nodes`.
pub fn count(number: u64, noun: &str) -> String {
    format!("{} {noun}{}", HumanCount(number), if number == 1 { "" } else { "s" })
}

/// A duration, such as `0.8 s` or `4m 10s`.
pub fn time(seconds: f64) -> String {
    if seconds < 60.0 {
        return format!("{seconds:.1} s");
    }
    humantime::format_duration(Duration::from_secs(seconds as u64)).to_string()
}

/// A percentage, such as `99.01%`. It is rounded down, so that only the whole is 100%.
pub fn share(part: u64, whole: u64) -> String {
    let hundredths = u128::from(part) * 10_000 / u128::from(whole.max(1));
    format!("{}.{:02}%", hundredths / 100, hundredths % 100)
}

/// Rows of cells, in columns that line up.
pub fn table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    let rows: Vec<_> = rows.into_iter().collect();
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0)
    });
    let line = |row: &[String; N]| {
        let cells: Vec<_> =
            row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}")).collect();
        format!("  {}\n", cells.join("  ").trim_end())
    };
    rows.iter().map(line).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn one_missing_value_in_trillions_is_not_rounded_away() {
        assert_eq!(super::share(99_999_999_999_999, 100_000_000_000_000), "99.99%");
        assert_eq!(super::share(7, 7), "100.00%");
    }
}
