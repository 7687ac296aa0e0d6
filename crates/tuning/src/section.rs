//! The macros that declare settings, so that each one's type, default, range and description are
//! written once.

use std::ops::RangeInclusive;

use crate::{TuningError, value::SettingValue};

/// One setting in text form, for logs and for `docs/tuning.md`.
#[derive(Debug)]
pub struct Setting {
    /// Its name in an override: `section.name`.
    pub key: String,
    /// Its value in this [`Tuning`](crate::Tuning).
    pub value: String,
    /// Its value without an override.
    pub default: String,
    /// The values that an override may give it.
    pub range: String,
    /// What it does, and where its default comes from.
    pub description: &'static str,
}

pub(crate) fn format_range<T: SettingValue>(key: &str, range: &RangeInclusive<T>) -> String {
    format!("{} to {}", range.start().format(key), range.end().format(key))
}

pub(crate) fn parse_within<T: SettingValue>(
    key: &str,
    text: &str,
    range: &RangeInclusive<T>,
) -> Result<T, TuningError> {
    T::parse(key, text).filter(|value| range.contains(value)).ok_or_else(|| {
        let range = format_range(key, range);
        TuningError::InvalidValue { key: key.into(), value: text.into(), range }
    })
}

/// Declares a structure of settings, each as `name: type = default, min..=max;`.
macro_rules! section {
    (
        $(#[$meta:meta])*
        pub struct $section:ident {
            $($(#[doc = $doc:literal])+ $name:ident: $type:ty = $default:expr, $range:expr;)*
        }
    ) => {
        $(#[$meta])*
        #[derive(Clone, Debug, PartialEq)]
        pub struct $section {
            $($(#[doc = $doc])+ pub $name: $type,)*
        }

        #[allow(unused_variables, reason = "a section may be empty")]
        impl $section {
            pub(crate) fn with_defaults() -> Self {
                Self { $($name: $default,)* }
            }

            /// Overrides the field `name`. Errors call it `key`.
            #[allow(clippy::unused_self, reason = "a section may be empty")]
            pub(crate) fn set(
                &mut self,
                key: &str,
                name: &str,
                text: &str,
            ) -> Result<(), $crate::TuningError> {
                $(if name == stringify!($name) {
                    self.$name = $crate::section::parse_within::<$type>(key, text, &$range)?;
                    return Ok(());
                })*
                Err($crate::TuningError::UnknownKey(key.into()))
            }

            #[allow(clippy::unused_self, reason = "a section may be empty")]
            pub(crate) fn settings(&self, section: &str) -> Vec<$crate::Setting> {
                vec![$({
                    let key = format!("{section}.{}", stringify!($name));
                    $crate::Setting {
                        value: $crate::value::SettingValue::format(&self.$name, &key),
                        default: <$type as $crate::value::SettingValue>::format(&$default, &key),
                        range: $crate::section::format_range::<$type>(&key, &$range),
                        description: concat!($($doc),+),
                        key,
                    }
                }),*]
            }
        }
    };
}

/// Declares [`Tuning`](crate::Tuning), with a field and a module for each section.
macro_rules! sections {
    ($($(#[doc = $doc:literal])+ $name:ident: $section:ident,)*) => {
        $(pub use $name::$section;)*

        /// All settings. [`tuning`](crate::tuning) returns those of this process.
        #[derive(Clone, Debug, PartialEq)]
        pub struct Tuning {
            $($(#[doc = $doc])+ pub $name: $section,)*
        }

        impl Default for Tuning {
            fn default() -> Self {
                Self { $($name: $section::with_defaults(),)* }
            }
        }

        impl Tuning {
            /// The name and the description of each section.
            pub const SECTIONS: &[(&str, &str)] = &[$((stringify!($name), concat!($($doc),+))),*];

            /// Every setting, section by section.
            pub fn settings(&self) -> Vec<$crate::Setting> {
                [$(self.$name.settings(stringify!($name))),*].into_iter().flatten().collect()
            }

            pub(crate) fn set(&mut self, key: &str, text: &str) -> Result<(), $crate::TuningError> {
                match key.split_once('.') {
                    $(Some((stringify!($name), name)) => self.$name.set(key, name, text),)*
                    _ => Err($crate::TuningError::UnknownKey(key.into())),
                }
            }
        }
    };
}
