//! The macro that turns one declaration of each event into its variant and its log call.

use tracing::Value;

/// A type that an event's field may have. It must deserialise from the value that it logs.
pub(crate) trait LogField {
    fn log_value(&self) -> impl Value;
}

macro_rules! logged_as_is {
    ($($type:ty),*) => {$(
        impl LogField for $type {
            fn log_value(&self) -> impl Value {
                self
            }
        }
    )*};
}

logged_as_is!(bool, u32, u64, usize, f64, String, Option<u64>, Option<String>);

/// Defines `Event` from entries of the form `Variant { fields } => LEVEL, "kind", "message";`.
macro_rules! define_events {
    ($(
        $(#[$doc:meta])*
        $variant:ident { $($(#[$field_doc:meta])* $field:ident: $type:ty,)* }
            => $level:ident, $kind:literal, $message:literal;
    )*) => {
        /// Something that happened on a node, and that an operator or a test may want to find.
        #[derive(Clone, Debug, PartialEq, serde::Deserialize)]
        #[serde(tag = "event")]
        pub enum Event {$(
            $(#[$doc])*
            #[doc = concat!("\n\nLogged as `", $kind, "`, at level ", stringify!($level), ".")]
            #[serde(rename = $kind)]
            $variant { $($(#[$field_doc])* $field: $type,)* },
        )*}

        impl Event {
            /// Writes the event to the log, if the log filter selects it.
            pub fn emit(&self) {
                use $crate::define::LogField;
                match self {$(
                    Self::$variant { $($field),* } => tracing::event!(
                        target: concat!("gridshift_events::", $kind),
                        tracing::Level::$level,
                        event = $kind,
                        $($field = $field.log_value(),)*
                        $message
                    ),
                )*}
            }
        }
    };
}

pub(crate) use define_events;
