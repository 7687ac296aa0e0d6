//! The periods of the calendar that times are grouped by.

use crate::keyword_enum;

keyword_enum! {
    /// A span of the calendar.
    Period as "period" {
        Year = "year",
        Month = "month",
        Day = "day",
    }
}
