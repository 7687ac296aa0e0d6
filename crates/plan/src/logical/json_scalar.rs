//! Fields of operators that JSON spells as the command line does.

use std::fmt;

use gridshift_grid::InvalidRequest;
use serde::{Deserialize, Serialize};

/// A value that is spelled as on the command line: a JSON number if it is a whole number, such as
/// a chunk length, and otherwise a string, such as `"all"` or `"zstd:1"`.
#[derive(Serialize, Deserialize)]
#[serde(untagged, expecting = "expected a string, or a whole number that is not negative")]
enum JsonScalar {
    Number(u64),
    Text(String),
}

impl JsonScalar {
    fn of(value: &impl fmt::Display) -> Self {
        let text = value.to_string();
        text.parse().map_or(Self::Text(text), Self::Number)
    }

    fn parse<T: std::str::FromStr>(self) -> Result<T, T::Err> {
        match self {
            Self::Number(number) => number.to_string().parse(),
            Self::Text(text) => text.parse(),
        }
    }
}

/// For `#[serde(with)]`: stores a field as a [`JsonScalar`].
pub(super) mod scalar {
    use std::{fmt::Display, str::FromStr};

    use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

    use super::{InvalidRequest, JsonScalar};

    pub fn serialize<S: Serializer>(value: &impl Display, to: S) -> Result<S::Ok, S::Error> {
        JsonScalar::of(value).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: FromStr<Err = InvalidRequest>>(
        from: D,
    ) -> Result<T, D::Error> {
        JsonScalar::deserialize(from)?
            .parse()
            .map_err(InvalidRequest::without_flag)
            .map_err(D::Error::custom)
    }
}

/// For `#[serde(with)]`: stores an optional field as a [`JsonScalar`].
pub(super) mod optional_scalar {
    use std::{fmt::Display, str::FromStr};

    use serde::{Deserializer, Serialize, Serializer};

    use super::{InvalidRequest, JsonScalar};

    #[allow(clippy::ref_option, reason = "serde passes a reference to the field")]
    pub fn serialize<S: Serializer>(
        value: &Option<impl Display>,
        to: S,
    ) -> Result<S::Ok, S::Error> {
        value.as_ref().map(JsonScalar::of).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: FromStr<Err = InvalidRequest>>(
        from: D,
    ) -> Result<Option<T>, D::Error> {
        super::scalar::deserialize(from).map(Some)
    }
}

/// For `#[serde(with)]`: stores each value of a map as a [`JsonScalar`].
pub(super) mod scalar_map {
    use std::{collections::BTreeMap, fmt::Display, str::FromStr};

    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    use super::JsonScalar;

    /// The most entries. A parsed value may take far more memory than its text.
    const MAX_ENTRIES: usize = 4096;

    pub fn serialize<S: Serializer>(
        map: &BTreeMap<String, impl Display>,
        to: S,
    ) -> Result<S::Ok, S::Error> {
        to.collect_map(map.iter().map(|(key, value)| (key, JsonScalar::of(value))))
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: FromStr<Err: Display>>(
        from: D,
    ) -> Result<BTreeMap<String, T>, D::Error> {
        let scalars = BTreeMap::<String, JsonScalar>::deserialize(from)?;
        if scalars.len() > MAX_ENTRIES {
            return Err(D::Error::custom(format!("a map has more than {MAX_ENTRIES} entries")));
        }
        scalars
            .into_iter()
            .map(|(key, value)| Ok((key, value.parse().map_err(D::Error::custom)?)))
            .collect()
    }
}
