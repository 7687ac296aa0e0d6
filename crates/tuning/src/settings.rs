//! Every setting, with its type, default, range and description.

use serde::{Deserialize, Serialize};

use crate::value::SettingValue;

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;
const GIB: u64 = 1 << 30;

/// One setting in text form, for logs and for `docs/tuning.md`.
#[derive(Debug)]
pub struct Setting {
    /// The setting's name in an override.
    pub name: &'static str,
    /// The setting's present value.
    pub value: String,
    /// The setting's value without an override.
    pub default: String,
    /// The values that an override may give the setting.
    pub range: String,
    /// What the setting does.
    pub description: &'static str,
}

/// Why overrides are refused.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum TuningError {
    /// An override is not of the form `name=value`.
    #[error("{0:?} is not of the form name=value")]
    Syntax(String),
    /// No setting has this name.
    #[error("there is no setting {0:?}\n  docs/tuning.md lists them.")]
    Unknown(String),
    /// The same setting is given twice.
    #[error("{0} is given twice")]
    Duplicate(String),
    /// The value cannot be parsed, or lies outside the setting's range.
    #[error("{name} must be from {range}, and cannot be {value:?}")]
    InvalidValue {
        /// The setting's name.
        name: String,
        /// The value as it was given.
        value: String,
        /// The values that are allowed.
        range: String,
    },
}

fn format_range<T: SettingValue>(name: &str, min: &T, max: &T) -> String {
    format!("{} to {}", min.format(name), max.format(name))
}

fn parse_within<T: SettingValue>(
    name: &str,
    text: &str,
    min: &T,
    max: &T,
) -> Result<T, TuningError> {
    T::parse(name, text).filter(|value| (min..=max).contains(&value)).ok_or_else(|| {
        let range = format_range(name, min, max);
        TuningError::InvalidValue { name: name.into(), value: text.into(), range }
    })
}

/// Declares [`Tuning`] from lines of the form `name: type = default, min, max;`.
macro_rules! settings {
    ($($(#[doc = $doc:literal])+ $name:ident: $type:ty = $default:expr, $min:expr, $max:expr;)*) => {
        /// All settings.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
        pub struct Tuning {
            $($(#[doc = $doc])+ pub $name: $type,)*
        }

        impl Default for Tuning {
            fn default() -> Self {
                Self { $($name: $default,)* }
            }
        }

        impl Tuning {
            /// Every setting in text form.
            pub fn settings(&self) -> Vec<Setting> {
                vec![$(Setting {
                    name: stringify!($name),
                    value: self.$name.format(stringify!($name)),
                    default: <$type>::format(&$default, stringify!($name)),
                    range: format_range::<$type>(stringify!($name), &$min, &$max),
                    description: concat!($($doc),+).trim(),
                }),*]
            }

            pub(crate) fn set(&mut self, name: &str, text: &str) -> Result<(), TuningError> {
                match name {
                    $(stringify!($name) => self.$name = parse_within(name, text, &$min, &$max)?,)*
                    _ => return Err(TuningError::Unknown(name.into())),
                }
                Ok(())
            }
        }
    };
}

settings! {
    /// How much input each member of a gang should have. Less makes gangs wider.
    member_input_bytes: u64 = 64 * MIB, KIB, 64 * GIB;
    /// An all-to-all among this many nodes is cheap, however small its frames are (journal 020).
    narrow_gang_width: u64 = 16, 1, 1000;
    /// A gang of more nodes than this is slower however large its frames are, so it is made only
    /// for idle nodes (journal 020).
    wide_gang_width: u64 = 64, 1, 1000;
    /// The size that batches aim for in the narrowest gang. Smaller batches are slower, and larger
    /// ones no faster (journal 019).
    narrow_batch_bytes: u64 = 8 * MIB, 256 * KIB, 512 * MIB;
    /// The most input chunks in memory for one batch.
    max_batch_inputs: u64 = 1024, 1, 65_536;
    /// Readers that aggregate take batches of at most about this size, unless they would then send too
    /// much. A restart loses those in progress (journal 1380).
    long_batch_bytes: u64 = 2 * GIB, 8 * MIB, 512 * GIB;
    /// A frame is sent once it is this long, and a batch should have this much input for each
    /// owner (journal 022).
    frame_target_bytes: u64 = MIB, 64 * KIB, 64 * MIB;
    /// Quantile bounds are used only if each reader reads this many of a tile's input chunks, since
    /// it gets each new bound one chunk late.
    min_inputs_for_feedback: u64 = 4, 1, 10_000;
    /// A rechunk streams result chunks of this size or more. A stream takes about 10 MiB, so a
    /// smaller chunk would save little (journal 056).
    min_streamed_chunk_bytes: u64 = 16 * MIB, MIB, 1024 * GIB;
    /// The largest object that S3 is asked to copy by itself. The default is S3's own limit. A
    /// larger object is copied in several parts (journal 056).
    max_server_copy_bytes: u64 = 5 * GIB, 8 * MIB, 5 * GIB;
    /// A result of at most this size is cached however small its input is (journal 013).
    small_result_bytes: u64 = 16 * MIB, 0, 64 * GIB;
}
