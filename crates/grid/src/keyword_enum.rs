//! Enums that a user spells as one word.

/// Declares an enum with a keyword for each variant, and derives `Display` and `FromStr` from
/// those. So parsing, printing and the choices in an error message cannot disagree.
#[macro_export]
macro_rules! keyword_enum {
    ($(#[$meta:meta])* $name:ident as $what:literal {
        $($(#[$variant_meta:meta])* $variant:ident = $word:literal,)+
    }) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
        $(#[$meta])*
        pub enum $name {
            $(#[doc = concat!("`", $word, "`")] $(#[$variant_meta])* $variant,)+
        }

        impl $name {
            /// Every variant.
            pub const ALL: &[Self] = &[$(Self::$variant),+];

            /// The keyword of every variant.
            pub const NAMES: &[&str] = &[$($word),+];

            /// The keyword by which a user names this variant.
            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$variant => $word,)+
                }
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.pad(self.name())
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::InvalidRequest;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                Self::ALL.iter().copied().find(|word| word.name() == text).ok_or_else(|| {
                    $crate::InvalidRequest::unknown($what, text, Self::ALL)
                })
            }
        }
    };
}
