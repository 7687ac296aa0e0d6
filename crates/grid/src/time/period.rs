//! The periods of the calendar that times are grouped by.

use crate::keyword_enum;

keyword_enum! {
    /// A calendar period, by which times are grouped or chunked.
    #[serde(rename_all = "snake_case")]
    Period as "period" {
        Year = "year",
        Month = "month",
        Day = "day",
    }
}
