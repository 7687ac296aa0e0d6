//! How a request wants its arrays stored, in the words of xarray's `encoding` (journal 1541).

use std::{collections::BTreeMap, fmt, str::FromStr};

use gridshift_failure::Flag;
use gridshift_grid::{Dtype, InvalidRequest, index::product};
use serde::{Deserialize, Serialize};

use super::Codec;

/// The most chunks in a shard that a request may ask for. Its index has 16 bytes for each.
const MAX_CHUNKS_PER_SHARD: u64 = 1 << 20;

/// How one array of a result is stored. It is written `KEY=VALUE,...`, such as
/// `dtype=int16,scale_factor=0.01,_FillValue=-32768,chunks=24x90x90`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ArrayEncoding {
    /// The stored type.
    pub dtype: Option<Dtype>,
    /// What a stored number is multiplied by.
    pub scale_factor: Option<f64>,
    /// What is then added to it.
    pub add_offset: Option<f64>,
    /// The stored number of a missing value, or `none`. It is text, since no type holds all numbers.
    pub fill_value: Option<String>,
    /// The same as `fill_value`, and also written as the attribute of this name.
    pub missing_value: Option<String>,
    /// The codec, in place of the result's.
    pub codec: Option<Codec>,
    /// The length of a chunk along each dimension.
    pub chunks: Option<Vec<u64>>,
    /// The length of a file along each dimension. If `None`, the planner chooses it.
    pub shards: Option<Vec<u64>>,
    /// For a coordinate of dates, `UNIT since DATE`.
    pub units: Option<String>,
    /// For a coordinate of dates, another name of their calendar.
    pub calendar: Option<String>,
}

impl ArrayEncoding {
    /// The entry of `all` for the array `name` in `group`. An entry is under `GROUP/NAME` or `NAME`.
    pub fn find<'a>(all: &'a BTreeMap<String, Self>, group: &str, name: &str) -> Option<&'a Self> {
        all.get(&format!("{group}/{name}")).or_else(|| all.get(name))
    }

    /// Reads `[NAME:]KEY=VALUE,...`. Without a name it is for all variables, and the name is empty.
    pub fn named(text: &str) -> Result<(String, Self), InvalidRequest> {
        let before_value = text.split('=').next().unwrap_or_default();
        let (name, settings) = match before_value.rfind(':') {
            Some(colon) => (&text[..colon], &text[colon + 1..]),
            None => ("", text),
        };
        Ok((name.into(), settings.parse()?))
    }

    /// Whether the encoding decides the stored numbers, and not only how they are laid out and
    /// compressed.
    pub fn recodes(&self) -> bool {
        self.dtype.is_some()
            || self.scale_factor.or(self.add_offset).is_some()
            || self.fill_value.is_some()
            || self.missing_value.is_some()
    }

    /// The stored number of a missing value, if one is given.
    pub fn mask(&self) -> Option<&str> {
        self.missing_value.as_deref().or(self.fill_value.as_deref().filter(|text| *text != "none"))
    }

    fn set(&mut self, key: &str, value: &str) -> Result<(), InvalidRequest> {
        let bad = |advice| refusal(format_args!("{key}={value}"), "this cannot be read", advice);
        let finite = value.parse().ok().filter(|number: &f64| number.is_finite());
        let number =
            || value.parse::<f64>().map(|_| value.into()).map_err(|_| bad("give a number"));
        let lengths = || {
            let lengths = value.split_terminator('x').map(|len| len.parse::<u32>().ok());
            let positive = lengths.map(|len| len.filter(|len| *len > 0).map(u64::from));
            positive.collect::<Option<_>>().ok_or_else(|| bad("write lengths such as 24x90x90"))
        };
        match key {
            "dtype" => self.dtype = Some(value.parse()?),
            "scale_factor" => {
                let factor = finite.filter(|factor| *factor != 0.0);
                self.scale_factor = Some(factor.ok_or_else(|| bad("give a number other than 0"))?);
            }
            "add_offset" => self.add_offset = Some(finite.ok_or_else(|| bad("give a number"))?),
            "_FillValue" if value == "none" => self.fill_value = Some(value.into()),
            "_FillValue" => self.fill_value = Some(number()?),
            "missing_value" => self.missing_value = Some(number()?),
            "codec" => self.codec = Some(value.parse()?),
            "chunks" => self.chunks = Some(lengths()?),
            "shards" => self.shards = Some(lengths()?),
            "units" => self.units = Some(value.into()),
            "calendar" => self.calendar = Some(value.into()),
            _ => {
                let known = self.settings().map(|(key, _)| key);
                return Err(InvalidRequest::unknown("key of an encoding", key, known));
            }
        }
        Ok(())
    }

    fn settings(&self) -> [(&'static str, Option<String>); 10] {
        let joined =
            |lengths: &Vec<u64>| lengths.iter().map(u64::to_string).collect::<Vec<_>>().join("x");
        [
            ("dtype", self.dtype.map(|dtype| dtype.to_string())),
            ("scale_factor", self.scale_factor.map(|factor| format!("{factor:?}"))),
            ("add_offset", self.add_offset.map(|offset| format!("{offset:?}"))),
            ("_FillValue", self.fill_value.clone()),
            ("missing_value", self.missing_value.clone()),
            ("codec", self.codec.map(|codec| codec.to_string())),
            ("chunks", self.chunks.as_ref().map(joined)),
            ("shards", self.shards.as_ref().map(joined)),
            ("units", self.units.clone()),
            ("calendar", self.calendar.clone()),
        ]
    }

    fn check(&self) -> Result<(), InvalidRequest> {
        let bits = |text: &Option<String>| Some(text.as_ref()?.parse::<f64>().ok()?.to_bits());
        if bits(&self.fill_value).zip(bits(&self.missing_value)).is_some_and(|(a, b)| a != b) {
            return Err(refusal(self, "_FillValue and missing_value differ", "give one of them"));
        }
        let Some(shards) = &self.shards else { return Ok(()) };
        let chunks = self.chunks.as_deref().unwrap_or_default();
        let pairs = || shards.iter().zip(chunks);
        if chunks.len() != shards.len() || pairs().any(|(shard, chunk)| shard % chunk != 0) {
            let advice = "give chunks, and shards that are multiples of them";
            return Err(refusal(self, "a shard must hold whole chunks", advice));
        }
        if product(pairs().map(|(shard, chunk)| shard / chunk)) > MAX_CHUNKS_PER_SHARD {
            return Err(refusal(
                self,
                "a shard would have over a million chunks",
                "make it smaller",
            ));
        }
        Ok(())
    }
}

fn refusal(given: impl fmt::Display, problem: &str, advice: &str) -> InvalidRequest {
    InvalidRequest::option(Flag::Encoding.with(given), problem, advice)
}

impl fmt::Display for ArrayEncoding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let given = self.settings().map(|(key, value)| Some(format!("{key}={}", value?)));
        f.write_str(&given.into_iter().flatten().collect::<Vec<_>>().join(","))
    }
}

impl FromStr for ArrayEncoding {
    type Err = InvalidRequest;

    fn from_str(text: &str) -> Result<Self, InvalidRequest> {
        let mut encoding = Self::default();
        for setting in text.split_terminator(',') {
            let (key, value) = setting.split_once('=').unwrap_or((setting, ""));
            let (key, value) = (key.trim(), value.trim());
            if encoding.settings().iter().any(|(own, given)| *own == key && given.is_some()) {
                return Err(refusal(text, "it has a key twice", "give each once"));
            }
            encoding.set(key, value)?;
        }
        encoding.check().map(|()| encoding)
    }
}

#[test]
fn an_encoding_is_read_as_it_is_written() {
    let text = "dtype=int16,scale_factor=1e-7,_FillValue=-1,codec=zlib:4,chunks=2x3,shards=4x3,\
                units=hours since 1900-01-01 06:00";
    let (name, encoding) = ArrayEncoding::named(&format!("a:b:{text}")).unwrap();
    assert_eq!((&*name, &*encoding.to_string()), ("a:b", text));
    assert_eq!(ArrayEncoding::named(text).unwrap(), (String::new(), encoding));
    let wrong = "scale_factor=0 add_offset=inf chunks=0 shards=4 chunks=3,shards=4 zlib=1 \
                 dtype=int8,dtype=int8 _FillValue=x _FillValue=1,missing_value=2";
    for text in wrong.split(' ') {
        assert!(text.parse::<ArrayEncoding>().is_err(), "{text}");
    }
}
